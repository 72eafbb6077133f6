/* The local stop set. See stretches.py. */
#include "_graph.h"

typedef struct {
    Arc *arc;
    int times;
} Count;

typedef struct {
    Arc *arc;
    Node *far; /* copies of the arc's, which is seldom in the cache */
    short length, number;
    int order;
    double chance;
} Way;

/* How often each arc followed one stretch of routers, and the chances that this gives. */
typedef struct {
    Way *ways;         /* the likeliest first */
    int width, likely; /* how many there are, and how many are worth following in a forecast */
    long version;     /* of the node when the chances were worked out */
    double doubt;     /* about the likeliest arc */
    double novelty;   /* the chance of an arc that nobody has seen */
    ARRAY(Count) counts;
    int total, due;
    PyObject *key[2];
} ResponderEstimate;

typedef struct {
    PyObject_HEAD Node *end;
    Table index; /* by node, by arc, or by an arc and the one before it */
    ARRAY(ResponderEstimate *) responder_estimates;
} Stretches;

static ResponderEstimate *found(Stretches *self, PyObject *key, Arc *earlier) {
    int index = get(&self->index, key, earlier);
    return index == NONE ? NULL : self->responder_estimates.at[index];
}

static ResponderEstimate *kept(Stretches *self, PyObject *key, Arc *earlier) {
    int *index = place(&self->index, key, earlier);
    if (*index == NONE) {
        ResponderEstimate *responder_estimate = needed(PyMem_Malloc(sizeof *responder_estimate));
        *responder_estimate = (ResponderEstimate){.version = -1, .key = {Py_NewRef(key), Py_XNewRef(earlier)}};
        *index = self->responder_estimates.count;
        *PUSH(self->responder_estimates) = responder_estimate;
    }
    return self->responder_estimates.at[*index];
}

static const Way *way_over(const ResponderEstimate *responder_estimate, Arc *arc) {
    for (int i = 0; i < responder_estimate->width; i++)
        if (responder_estimate->ways[i].arc == arc) return &responder_estimate->ways[i];
    return NULL;
}

/* The chance that a tree has neither this arc nor one that is balanced with it. */
static double doubt_about(const ResponderEstimate *responder_estimate, Arc *arc) {
    Py_ssize_t twins = PySet_GET_SIZE(OF(arc, Arc_twins));
    const Way *own = way_over(responder_estimate, arc);
    double balanced = 0;
    for (const Way *way = responder_estimate->ways; twins && way < responder_estimate->ways + responder_estimate->width; way++)
        if (are_twins(arc, way->arc)) balanced += way->chance, twins--;
    return 1 - (own ? own->chance : 0) - balanced;
}

static int by_chance(const void *first, const void *second) {
    const Way *a = first, *b = second;
    return a->chance == b->chance ? a->order - b->order : a->chance < b->chance ? 1 : -1;
}

static void forget_ways(ResponderEstimate *responder_estimate) {
    while (responder_estimate->width) Py_DECREF(responder_estimate->ways[--responder_estimate->width].arc);
    PyMem_Free(responder_estimate->ways);
}

/* `levels` are those of ever longer stretches, and the last is weighed. */
static void weigh(Stretches *self, Node *node, ResponderEstimate **levels, int depth) {
    static Table orders;
    ResponderEstimate *responder_estimate = levels[depth - 1];
    PyObject *arcs = OF(node, Node_arcs), *arc;
    Way *ways = needed(PyMem_Malloc(PyDict_GET_SIZE(arcs) * sizeof *ways));
    int width = 0;
    clear(&orders);
    for (Py_ssize_t at = 0; PyDict_Next(arcs, &at, NULL, &arc);)
        if (OF(arc, Arc_far) != self->end) {
            ways[width] = (Way){Py_NewRef(arc), OF(arc, Arc_far), WHOLE(arc, Arc_length),
                                WHOLE(arc, Arc_number), width, 1};
            *place(&orders, arc, NULL) = width++;
        }
    double novelty = NOVELTY, total = 0;
    for (int level = 0; level < depth; level++) {
        Count *counts = levels[level]->counts.at;
        double left = level ? NOVELTY * levels[level]->counts.count / total : 1;
        for (int i = 0; i < width; i++) ways[i].chance *= left;
        for (int i = 0, order; i < levels[level]->counts.count; i++)
            if ((order = get(&orders, counts[i].arc, NULL)) != NONE)
                ways[order].chance += counts[i].times;
        total = 0;
        for (int i = 0; i < width; i++) total += ways[i].chance;
        total += novelty *= left;
    }
    qsort(ways, width, sizeof *ways, by_chance);
    forget_ways(responder_estimate);
    responder_estimate->ways = ways, responder_estimate->width = width, responder_estimate->likely = 0;
    for (int i = 0; i < width; i++) responder_estimate->likely += (ways[i].chance /= total) >= LEAST_WEIGHT;
    responder_estimate->novelty = novelty / total;
    responder_estimate->doubt = width ? doubt_about(responder_estimate, ways[0].arc) : 1;
    responder_estimate->version = WHOLE(node, Node_version);
    responder_estimate->due = responder_estimate->total * 5 / 4 + 1;
}

/* At `node`, which was reached over `earlier` and then `arc`. */
static const ResponderEstimate *responder_estimate_at(Stretches *self, Node *node, Arc *arc, Arc *earlier) {
    ResponderEstimate *longest = arc && earlier ? found(self, arc, earlier) : NULL;
    ResponderEstimate *responder_estimate = longest ? longest : arc ? found(self, arc, NULL) : NULL;
    if (!responder_estimate) responder_estimate = kept(self, node, NULL);
    if (responder_estimate->version != WHOLE(node, Node_version)) {
        ResponderEstimate *levels[3] = {kept(self, node, NULL)};
        int depth = 1;
        if (longest && (levels[1] = found(self, arc, NULL))) depth++;
        if (responder_estimate != levels[0]) levels[depth++] = responder_estimate;
        weigh(self, node, levels, depth);
    }
    return responder_estimate;
}

/* Whether the arc is new after this stretch. */
static int count(ResponderEstimate *responder_estimate, Arc *taken) {
    Count *count = responder_estimate->counts.at, *end = count + responder_estimate->counts.count;
    while (count < end && count->arc != taken) count++;
    if (count == end) *(count = PUSH(responder_estimate->counts)) = (Count){Py_NewRef(taken), 0};
    int is_new = ++count->times == 1;
    if (++responder_estimate->total >= responder_estimate->due || is_new) responder_estimate->version = -1;
    return is_new;
}

static PyObject *stretches_learn(Stretches *self, PyObject *args) {
    Arc *taken, *arc, *earlier;
    if (!PyArg_ParseTuple(args, "O!O&O&", ArcType, &taken, optional_arc, &arc, optional_arc,
                          &earlier))
        return NULL;
    Node *node = OF(taken, Arc_near);
    if (arc && OF(arc, Arc_far) == node) {
        int is_long = earlier && PyDict_GET_SIZE(OF(node, Node_arcs)) <= HUB_ARCS;
        if (is_long && !count(kept(self, arc, earlier), taken)) Py_RETURN_NONE;
        if (!count(kept(self, arc, NULL), taken)) Py_RETURN_NONE;
    }
    count(kept(self, node, NULL), taken);
    Py_RETURN_NONE;
}

static PyObject *stretches_weigh(Stretches *self, PyObject *args) {
    PyObject *node, *arc, *earlier;
    if (!PyArg_ParseTuple(args, "O!O&O&", NodeType, &node, optional_arc, &arc, optional_arc,
                          &earlier))
        return NULL;
    const ResponderEstimate *responder_estimate = responder_estimate_at(self, node, arc, earlier);
    PyObject *ways = needed(PyList_New(responder_estimate->width));
    for (int i = 0; i < responder_estimate->width; i++)
        PyList_SET_ITEM(ways, i,
                        needed(Py_BuildValue("Od", responder_estimate->ways[i].arc, responder_estimate->ways[i].chance)));
    return Py_BuildValue("Nd", ways, responder_estimate->novelty);
}

static PyObject *stretches_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    Node *end;
    if (!PyArg_ParseTuple(args, "O!", NodeType, &end) || !read_constants()) return NULL;
    Stretches *self = needed(type->tp_alloc(type, 0));
    self->end = Py_NewRef(end);
    clear(&self->index);
    return (PyObject *)self;
}

static void stretches_free(Stretches *self) {
    while (self->responder_estimates.count) {
        ResponderEstimate *responder_estimate = self->responder_estimates.at[--self->responder_estimates.count];
        forget_ways(responder_estimate);
        for (int i = 0; i < responder_estimate->counts.count; i++) Py_DECREF(responder_estimate->counts.at[i].arc);
        Py_DECREF(responder_estimate->key[0]);
        Py_XDECREF(responder_estimate->key[1]);
        PyMem_Free(responder_estimate->counts.at);
        PyMem_Free(responder_estimate);
    }
    PyMem_Free(self->responder_estimates.at);
    PyMem_Free(self->index.entries);
    Py_DECREF(self->end);
    Py_TYPE(self)->tp_free(self);
}

static PyMethodDef stretches_methods[] = {
    {"learn", (PyCFunction)stretches_learn, METH_VARARGS},
    {"weigh", (PyCFunction)stretches_weigh, METH_VARARGS},
    {NULL},
};

static PyTypeObject StretchesType = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "hopfleet.planner.forecasting._forecast.ResponderEstimates",
    .tp_basicsize = sizeof(Stretches),
    .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,
    .tp_new = stretches_new,
    .tp_dealloc = (destructor)stretches_free,
    .tp_methods = stretches_methods,
};
