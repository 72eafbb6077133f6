/* One question to a forecast, and the candidate paths that answer it. */
#include "_precedents.h"

enum { MOST_HOPS = 256, MOST_RANKED = 64 };

/* The end of a candidate path. Hops are counted from the start of the question. */
typedef struct {
    Node *node;
    Arc *arc, *earlier;
    double weight; /* includes the candidates that have merged into it */
    int hop, parent, rivals;
} Step;

typedef struct {
    double weight;
    int fork, next;
} Rival;

typedef struct {
    Arc **at;
    int count;
} Arcs;

typedef struct {
    Stretches *stretches;
    PyObject *next, *onward; /* the tree's; `onward` is None unless it has a base */
    Precedents precedents;
    PyObject *last; /* LastTree.links, or None */
    double trust;
    double bearable;         /* the doubt that is worth a probe at an idle router */
    int first;               /* the start's hop */
    Node *back;              /* before the start */
    PyObject *asked[MOST_HOPS];
    int top; /* the last hop that has a candidate */
} Question;

/* Questions never overlap, so they share their memory. Steps and rivals are named by index. */
static ARRAY(Step) steps;
static ARRAY(Rival) rivals;
static ARRAY(int) layers[MOST_HOPS], path;
static Table places; /* in a layer */

/* For PyArg_ParseTuple, from the tuple that Forecast._question makes. */
static int read_question(PyObject *args, Question *q) {
    PyObject *columns, *asked, *hop, *shown;
    Step start = {.weight = 1, .parent = NONE, .rivals = NONE};
    if (!PyArg_ParseTuple(args, "O!O!OSOddO!iO&O&OO!", &StretchesType, &q->stretches, &PyDict_Type,
                          &q->next, &q->onward, &columns, &q->last, &q->trust, &q->bearable,
                          NodeType, &start.node, &q->first, optional_arc, &start.arc, optional_arc,
                          &start.earlier, &q->back, &PyDict_Type, &asked))
        return 0;
    q->precedents = (Precedents){(const uint16_t *)PyBytes_AS_STRING(columns),
                                 PyBytes_GET_SIZE(columns) / sizeof(uint16_t)};
    memset(q->asked, 0, sizeof q->asked);
    for (Py_ssize_t at = 0; PyDict_Next(asked, &at, &hop, &shown);) {
        long later = PyLong_AsLong(hop) - q->first;
        if (later >= 0 && later < MOST_HOPS) q->asked[later] = shown;
    }
    steps.count = rivals.count = path.count = layers[0].count = q->top = 0;
    clear(&places);
    *PUSH(steps) = start;
    *PUSH(layers[0]) = 0;
    return !PyErr_Occurred();
}

static int step_on(int parent, const Way *way, double weight) {
    Step from = steps.at[parent];
    int hop = from.hop + way->length;
    *PUSH(steps) = (Step){way->far, way->arc, from.arc, weight, hop, parent, NONE};
    return steps.count - 1;
}

/* Where the layer at `hop` has its candidate with this key, or NONE in a new place. */
static int *candidate(Question *q, int hop, const void *key) {
    while (q->top < hop) layers[++q->top].count = 0;
    int *at = place(&places, key, &layers[hop]);
    if (*at == NONE) {
        *at = layers[hop].count;
        *PUSH(layers[hop]) = NONE;
    }
    return &layers[hop].at[*at];
}

/* Fill `best` with a hop's heaviest candidates, in order, and return how many there are. */
static int heaviest(const Question *q, int hop, int most, int best[MOST_RANKED + 1]) {
    int count = 0;
    for (int i = 0; hop <= q->top && i < layers[hop].count; i++) {
        int step = layers[hop].at[i], at = count;
        for (; at && steps.at[best[at - 1]].weight < steps.at[step].weight; at--)
            best[at] = best[at - 1];
        best[at] = step;
        count += count < most && count < MOST_RANKED;
    }
    return count;
}

static const ResponderEstimate *responder_estimate_of(const Question *q, const Step *step) {
    const ResponderEstimate *usual = responder_estimate_at(q->stretches, step->node, step->arc, step->earlier);
    return with_last(with_votes(usual, step->node, q->precedents), step->node, q->last, q->trust);
}

/* Ask memory for these steps' responder estimates all at once, one pointer deeper in each pass. */
static void prefetch(const Question *q, const int *indices, int count, double least_weight) {
    Stretches *stretches = q->stretches;
    for (int depth = 0; depth < 3; depth++)
        for (int i = 0; i < count; i++) {
            const Step *step = &steps.at[indices[i]];
            const ResponderEstimate *responder_estimate;
            if (step->weight < least_weight || !step->arc) continue;
            if (!depth) {
                __builtin_prefetch(home(&stretches->index, step->arc, step->earlier));
                __builtin_prefetch(home(&stretches->index, step->arc, NULL));
                __builtin_prefetch(step->node);
                __builtin_prefetch(&OF(step->node, Node_version));
            } else if ((responder_estimate = found(stretches, step->arc, step->earlier)) ||
                       (responder_estimate = found(stretches, step->arc, NULL)))
                __builtin_prefetch(depth == 1 ? (const void *)responder_estimate : responder_estimate->ways);
        }
    __asm__ volatile(""); /* or GCC drops calls to functions that only prefetch */
}

/* A node hashes by its address, so it need not be fetched from memory for this. */
static PyObject *next_hops(const Question *q, Node *node) {
    return _PyDict_GetItem_KnownHash(q->next, node, PyBaseObject_Type.tp_hash(node));
}

static int is_in_tree(const Question *q, Node *node) { return next_hops(q, node) != NULL; }

/* Tree.onward. The arcs stay until the next call. */
static Arcs onward(const Question *q, Node *node) {
    static ARRAY(Arc *) of_base;
    PyObject *arcs = next_hops(q, node);
    if (arcs) return (Arcs){PySequence_Fast_ITEMS(arcs), PyList_GET_SIZE(arcs)};
    of_base.count = 0;
    int may_ask = q->onward != Py_None && !PyErr_Occurred();
    if (may_ask && (arcs = PyObject_CallOneArg(q->onward, node))) {
        for (int i = 0; PyList_Check(arcs) && i < PyList_GET_SIZE(arcs); i++)
            *PUSH(of_base) = PyList_GET_ITEM(arcs, i);
        Py_DECREF(arcs);
    }
    return (Arcs){of_base.at, of_base.count};
}

static int has(Arcs arcs, Arc *arc) {
    for (int i = 0; i < arcs.count; i++)
        if (arcs.at[i] == arc) return 1;
    return 0;
}

/* Whether a flow that takes `arc` leaves the way that its tree has. */
static int strays(Arcs known, Arc *arc) {
    for (int i = 0; i < known.count; i++)
        if (known.at[i] == arc || are_twins(arc, known.at[i])) return 0;
    return known.count > 0;
}

static Way way_of(Arc *arc, double chance) {
    return (Way){arc, OF(arc, Arc_far), WHOLE(arc, Arc_length), .chance = chance};
}

/* The answers, as Advice has them but with arcs for steps. */
static PyObject *accept_path(void) {
    PyObject *arcs = needed(PyList_New(path.count));
    for (int i = 0; i < path.count; i++)
        PyList_SET_ITEM(arcs, i, Py_NewRef(steps.at[path.at[i]].arc));
    return Py_BuildValue("Ni()", arcs, 0);
}

static PyObject *probe_at(const Question *q, int hop, const int *likely, int count) {
    PyObject *footprint = needed(PyTuple_New(count));
    for (int i = 0; i < count; i++) {
        Step *step = &steps.at[likely[i]];
        PyObject *interfaces = OF(step->node, Node_interfaces), *name = Py_None;
        if (step->node != q->stretches->end && PyList_GET_SIZE(interfaces))
            name = OF(PyList_GET_ITEM(interfaces, 0), Interface_address);
        PyTuple_SET_ITEM(footprint, i, needed(Py_BuildValue("Od", name, step->weight)));
    }
    return Py_BuildValue("[]iN", hop ? q->first + hop : 0, footprint);
}
