/* The two searches of forecast.py. */
#include "_distances.h"
#include <math.h>

/* Looking ahead */

static void spread_over(Question *q, int parent, const Way *way, double weight) {
    int hop = steps.at[parent].hop + way->length;
    if (weight < LEAST_WEIGHT || hop >= MOST_HOPS) return;
    int *known = candidate(q, hop, way->far);
    if (*known == NONE) {
        *known = step_on(parent, way, weight);
        return;
    }
    Step *other = &steps.at[*known];
    if (weight > other->weight)
        other->arc = way->arc, other->earlier = steps.at[parent].arc, other->parent = parent;
    other->weight += weight;
}

/* A router that few trees pass is far likelier once it is in this one. */
static void spread_toward_tree(Question *q, int step, const ResponderEstimate *responder_estimate, double trees) {
    static ARRAY(Way) ways;
    double added = 0;
    ways.count = 0;
    for (int i = 0; i < responder_estimate->width; i++) {
        Way way = responder_estimate->ways[i];
        if (is_in_tree(q, way.far)) {
            way.chance *= fmin((trees + 1) / (WHOLE(way.far, Node_trees) + 1), MOST_LIKELIER);
            added += way.chance - responder_estimate->ways[i].chance;
        } else if (i >= responder_estimate->likely)
            continue;
        *PUSH(ways) = way;
    }
    double scale = steps.at[step].weight / (1 + added);
    for (int i = 0; i < ways.count; i++)
        spread_over(q, step, &ways.at[i], scale * ways.at[i].chance);
}

/* Take the candidates at one hop a step on, and return the doubt that this adds. */
static double spread(Question *q, int hop, double trees) {
    double doubt = 0;
    if (hop > q->top) return 0;
    prefetch(q, layers[hop].at, layers[hop].count, 4 * LEAST_WEIGHT);
    for (int i = 0; i < layers[hop].count; i++) {
        int index = layers[hop].at[i];
        Step step = steps.at[index];
        if (step.weight < 4 * LEAST_WEIGHT || step.node == q->stretches->end) continue;
        Arcs known = onward(q, step.node);
        for (int k = 0; k < known.count; k++) {
            Way way = way_of(known.at[k], 1.0 / known.count);
            spread_over(q, index, &way, step.weight * way.chance);
        }
        if (known.count) continue;
        const ResponderEstimate *responder_estimate = responder_estimate_of(q, &step);
        doubt += step.weight * responder_estimate->doubt;
        if (responder_estimate->doubt > 4 * LEAST_WEIGHT)
            spread_toward_tree(q, index, responder_estimate, trees);
        else
            for (const Way *way = responder_estimate->ways; way < responder_estimate->ways + responder_estimate->likely; way++)
                spread_over(q, index, way, step.weight * way->chance);
    }
    return doubt;
}

/* The chance that a probe draws a reply that can be placed, over its likely price. */
static double yield(const Question *q, int hop) {
    double answering = 0, cost = 0, silent = 0;
    for (int at = hop; at <= q->top; at++)
        for (int i = 0; i < layers[at].count; i++) {
            Step *step = &steps.at[layers[at].at[i]];
            if (at > hop || step->node == q->stretches->end)
                silent += step->weight;
            else
                answering += step->weight, cost += step->weight * PRICE(step->node);
        }
    double unknown = fmax(1 - answering - silent, 0), placed = answering + unknown;
    return placed * placed * (1 - unknown / 2) / (cost + 2 * unknown + 1e-9);
}

/* Make `path` the likeliest one into the tree, and say whether there is any. */
static int find_likeliest(const Question *q) {
    for (int step = 0; !is_in_tree(q, steps.at[step].node); *PUSH(path) = step) {
        Arcs known = onward(q, steps.at[step].node);
        const ResponderEstimate *responder_estimate = known.count ? NULL : responder_estimate_of(q, &steps.at[step]);
        if ((responder_estimate && !responder_estimate->width) || path.count == HORIZON) return 0;
        Way way = responder_estimate ? responder_estimate->ways[0] : way_of(known.at[0], 1);
        step = step_on(step, &way, 1);
    }
    return path.count;
}

static PyObject *look_ahead(PyObject *module, PyObject *args) {
    Question q;
    double trees, gain = 0, doubt = 0, best = 0;
    int before, must_probe, pick = 0, calm = 0, likely[MOST_RANKED + 1];
    if (!PyArg_ParseTuple(args, "O&dip", read_question, &q, &trees, &before, &must_probe))
        return NULL;
    for (int hop = 0; q.first + hop < before - 1 && hop < HORIZON; hop++) {
        double fresh = spread(&q, hop, trees);
        doubt += fresh, gain = gain * FADE + fresh;
        if (!q.asked[hop + 1]) {
            double worth = (gain + 1e-6) * yield(&q, hop + 1);
            if (worth > best || !pick) best = worth, pick = hop + 1;
        }
        calm = fresh < doubt / 20 ? calm + 1 : 0;
        if (calm > CALM_HOPS || q.top <= hop) break;
    }
    int is_sure = !must_probe && best < q.bearable && doubt < DOUBTS * q.bearable;
    is_sure = is_sure && find_likeliest(&q);
    if (PyErr_Occurred()) return NULL;
    if (is_sure) return accept_path();
    return probe_at(&q, pick, likely, pick ? heaviest(&q, pick, FOOTPRINT, likely) : 0);
}

/* Bridging */

typedef struct {
    Node *node;
    int hop, names_link;
    int known_hops; /* before it, over which `distances` holds every router that leads to it */
} Reply;

/* Fill `distances`: by node, to the reply; and by the arcs that enter it, 0. */
static void find_approaches(Reply *reply, PyObject *interface) {
    static ARRAY(Node *) nodes;
    PyObject *links = OF(interface, Interface_before);
    nodes.count = 0;
    clear_distances();
    add_distance(*PUSH(nodes) = reply->node, 0);
    for (int i = 0; i < PyList_GET_SIZE(links); i++)
        __builtin_prefetch(&OF(OF(PyList_GET_ITEM(links, i), Link_arc), Arc_near));
    for (int i = 0; i < PyList_GET_SIZE(links); i++) {
        Arc *arc = OF(PyList_GET_ITEM(links, i), Link_arc);
        add_distance(arc, 0);
        if (add_distance(OF(arc, Arc_near), 1)) *PUSH(nodes) = OF(arc, Arc_near);
    }
    int hops = 2, most = BEAM * BEAM / 2;
    for (int done = 0; hops < reply->hop && nodes.count < most; hops++) {
        for (int i = done; i < nodes.count; i++) __builtin_prefetch(&OF(nodes.at[i], Node_before));
        for (int i = done; i < nodes.count; i++) __builtin_prefetch(&WAYS_IN(nodes.at[i])->ob_item);
        for (int i = done; i < nodes.count; i++) __builtin_prefetch(WAYS_IN(nodes.at[i])->ob_item);
        for (int end = nodes.count; done < end; done++) {
            PyListObject *before = WAYS_IN(nodes.at[done]);
            for (int i = 0; i < Py_SIZE(before); i++)
                if (add_distance(before->ob_item[i], hops)) *PUSH(nodes) = before->ob_item[i];
        }
    }
    reply->known_hops = hops;
}

/* Two candidates meet. Unless they forked at a balancer, one of them is wrong. */
static int merge(int first, int second) {
    Step *a = &steps.at[first], *b = &steps.at[second];
    Step *kept = a->weight > b->weight ? a : b, *other = kept == a ? b : a;
    while (a->parent != b->parent)
        if (steps.at[a->parent].hop >= steps.at[b->parent].hop)
            a = &steps.at[a->parent];
        else
            b = &steps.at[b->parent];
    if (!are_twins(a->arc, b->arc)) {
        *PUSH(rivals) = (Rival){other->weight, steps.at[a->parent].hop, kept->rivals};
        kept->rivals = rivals.count - 1;
    }
    kept->weight += other->weight;
    return kept - steps.at;
}

/* Whether the hops along an arc show what they showed when they were asked. */
static int fits(const Question *q, int hop, const Way *way) {
    for (int n = 1; n < way->length; n++) {
        PyObject *shown = PyTuple_GET_ITEM(OF(way->arc, Arc_between), n - 1);
        if (q->asked[hop + n] && PyObject_RichCompareBool(q->asked[hop + n], shown, Py_NE))
            return 0;
    }
    return 1;
}

static void extend(Question *q, const Reply *reply, int parent, const Way *way, Arcs known) {
    Step from = steps.at[parent];
    int at = from.hop + way->length;
    double chance = way->chance;
    if (at >= reply->hop) {
        if (at > reply->hop || distance_of(way->arc) == NONE) return;
    } else if (way->far == (parent ? steps.at[from.parent].node : q->back))
        return;
    else if (q->asked[at])
        chance *= UNLIKELY * (q->asked[at] == Py_None); /* a lost reply */
    if (!fits(q, from.hop, way)) return;
    if (has(known, way->arc))
        chance = fmax(chance, 1.0 / known.count);
    else if (strays(known, way->arc))
        chance *= UNLIKELY;
    if (chance) {
        int step = step_on(parent, way, from.weight * chance);
        int *other = candidate(q, at, at < reply->hop ? way->arc : NULL);
        *other = *other == NONE ? step : merge(step, *other);
    }
}

/* A beam search, which over the last hops keeps to routers that lead to the reply. It makes `path`
   the likeliest way there, and says whether there is any. */
static int find_way(Question *q, const Reply *reply) {
    for (int hop = 0, beam[MOST_RANKED + 1]; hop < reply->hop; hop++) {
        int width = heaviest(q, hop, BEAM, beam), left = reply->hop - hop - 1;
        prefetch(q, beam, width, 0);
        for (int i = 0; i < width; i++) {
            Step step = steps.at[beam[i]];
            Arcs known = onward(q, step.node);
            const ResponderEstimate *responder_estimate = responder_estimate_of(q, &step);
            const Way *way = responder_estimate->ways;
            if (left < reply->known_hops) {
                for (; way < responder_estimate->ways + responder_estimate->width; way++) {
                    int distance = distance_of(way->far);
                    if (distance != NONE && distance <= left) extend(q, reply, beam[i], way, known);
                }
                continue;
            }
            double least = steps.at[beam[0]].weight * LEAST_WEIGHT / step.weight;
            for (; way < responder_estimate->ways + responder_estimate->likely && way->chance >= least; way++)
                extend(q, reply, beam[i], way, known);
            for (int k = 0; k < known.count; k++) {
                const Way *own = way_over(responder_estimate, known.at[k]);
                if (own && own >= way) extend(q, reply, beam[i], own, known);
            }
        }
    }
    if (q->top < reply->hop) return 0;
    for (int step = layers[reply->hop].at[0]; step; step = steps.at[step].parent) {
        int *last = PUSH(path);
        memmove(path.at + 1, path.at, (last - path.at) * sizeof *last);
        path.at[0] = step;
    }
    return 1;
}

/* By hop: the chance that a probe there proves `path` wrong. */
static void add_doubts(const Question *q, const Reply *reply, double *gains) {
    double funnel = is_in_tree(q, reply->node) ? 1 : OFF_TREE, *converging = CONVERGING.at;
    int furthest = CONVERGING.count - 1;
    for (int i = 0, has_joined = 0; i < path.count; i++) {
        Step *step = &steps.at[path.at[i]], *before = &steps.at[step->parent];
        Arcs known = onward(q, before->node);
        int is_astray = strays(known, step->arc);
        has_joined |= is_in_tree(q, before->node);
        if (has_joined && !is_astray) continue;
        for (int rival = step->rivals; rival != NONE; rival = rivals.at[rival].next)
            for (int hop = rivals.at[rival].fork + 1; hop < step->hop; hop++)
                gains[hop] += rivals.at[rival].weight / step->weight;
        double doubt = known.count ? is_astray : doubt_about(responder_estimate_of(q, before), step->arc);
        if (step->hop == reply->hop) {
            gains[before->hop] += doubt * converging[2] * !reply->names_link;
            continue;
        }
        /* Another way, which nobody has seen, may fork here and arrive at the same reply. */
        int hops = reply->hop - step->hop + !reply->names_link;
        double unsettled = converging[hops < furthest ? hops : furthest];
        for (int later = 0; later < hops && later < 3; later++)
            gains[step->hop + later] += doubt * funnel * (unsettled - converging[later]);
        gains[step->hop] += is_astray * converging[furthest];
    }
}

static PyObject *bridge(PyObject *module, PyObject *args) {
    Question q;
    Reply reply;
    PyObject *interface;
    if (!PyArg_ParseTuple(args, "O&O!ip", read_question, &q, InterfaceType, &interface, &reply.hop,
                          &reply.names_link))
        return NULL;
    reply.node = OF(interface, Interface_node), reply.hop -= q.first;
    if (reply.hop < 1 || reply.hop >= MOST_HOPS) Py_RETURN_NONE;
    find_approaches(&reply, interface);
    if (!find_way(&q, &reply)) return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
    double gains[MOST_HOPS], best = q.bearable;
    memset(gains, 0, (reply.hop + 1) * sizeof *gains);
    add_doubts(&q, &reply, gains);
    int pick = NONE;
    for (int i = 0; i < path.count - 1; i++) {
        Step *step = &steps.at[path.at[i]];
        double worth = gains[step->hop] / PRICE(step->node);
        if (!q.asked[step->hop] && worth > best) best = worth, pick = path.at[i];
    }
    if (PyErr_Occurred()) return NULL;
    if (pick == NONE) return accept_path();
    steps.at[pick].weight = fmax(0.9 - gains[steps.at[pick].hop], 0.3);
    return probe_at(&q, steps.at[pick].hop, &pick, 1);
}

static PyMethodDef functions[] = {
    {"look_ahead", look_ahead, METH_VARARGS},
    {"bridge", bridge, METH_VARARGS},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_forecast", NULL, -1, functions};

PyMODINIT_FUNC PyInit__forecast(void) {
    PyObject *module = read_graph() ? PyModule_Create(&definition) : NULL;
    if (module && PyModule_AddType(module, &StretchesType)) Py_CLEAR(module);
    return module;
}
