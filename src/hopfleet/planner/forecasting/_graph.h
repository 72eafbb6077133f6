/* How C reads graph.py's objects and constants.py's numbers. Both are found by name. */
#include "_table.h"
#include <structmember.h>

typedef PyObject Node, Arc;

#define FIELDS(F)                                                                                  \
    F(Node, arcs) F(Node, before) F(Node, interfaces) F(Node, price) F(Node, trees)                \
    F(Node, version) F(Arc, between) F(Arc, far) F(Arc, length) F(Arc, near) F(Arc, twins)         \
    F(Node, taken) F(Arc, number) F(Link, arc) F(Interface, address) F(Interface, before)          \
    F(Interface, node)
#define CONSTANTS(F)                                                                               \
    F(BEAM) F(CALM_HOPS) F(DOUBTS) F(FADE) F(FOOTPRINT) F(HORIZON) F(HUB_ARCS) F(LEAST_WEIGHT)     \
    F(MOST_LIKELIER) F(NOVELTY) F(OFF_TREE) F(UNLIKELY) F(USUAL_VOTES) F(VOTERS)

#define DECLARE_FIELD(type, name) static Py_ssize_t type##_##name;
#define DECLARE_CONSTANT(name) static double name;
FIELDS(DECLARE_FIELD)
CONSTANTS(DECLARE_CONSTANT)
static ARRAY(double) CONVERGING;
static PyTypeObject *NodeType, *ArcType, *InterfaceType, *LinkType;

/* Borrowed. Nothing here changes the graph or a tree, so they stay for the length of a call. */
#define OF(object, field) (*(PyObject **)((char *)(object) + field))
#define WHOLE(object, field) PyLong_AsLong(OF(object, field))
#define PRICE(node) PyFloat_AsDouble(OF(node, Node_price))
#define WAYS_IN(node) ((PyListObject *)OF(node, Node_before))

/* PySet_Contains would fetch `other`, which for a hub's hundred arcs is most of the work. */
static int are_twins(Arc *arc, Arc *other) {
    const PySetObject *twins = (PySetObject *)OF(arc, Arc_twins);
    for (Py_ssize_t i = 0; twins->used && i <= twins->mask; i++)
        if (twins->table[i].key == other) return 1;
    return 0;
}

static int find_type(PyObject *graph, const char *name, PyTypeObject **type) {
    return (*type = (PyTypeObject *)PyObject_GetAttrString(graph, name)) != NULL;
}

static int find_field(PyTypeObject *type, const char *name, Py_ssize_t *offset) {
    for (PyMemberDef *member = type->tp_members; member && member->name; member++)
        if (!strcmp(member->name, name)) return *offset = member->offset, 1;
    PyErr_Format(PyExc_ImportError, "%s has no slot %s", type->tp_name, name);
    return 0;
}

static int find_constant(PyObject *constants, const char *name, double *value) {
    PyObject *found = PyObject_GetAttrString(constants, name);
    if (found) *value = PyFloat_AsDouble(found);
    Py_XDECREF(found);
    return !PyErr_Occurred();
}

static int read_graph(void) {
    PyObject *graph = PyImport_ImportModule("hopfleet.planner.model.graph");
#define FIND_FIELD(type, name) &&find_field(type##Type, #name, &type##_##name)
    int found = graph && find_type(graph, "Node", &NodeType) && find_type(graph, "Arc", &ArcType) &&
                find_type(graph, "Interface", &InterfaceType) &&
                find_type(graph, "Link", &LinkType) FIELDS(FIND_FIELD);
    Py_XDECREF(graph);
    return found;
}

static int read_constants(void) {
    PyObject *constants = PyImport_ImportModule("hopfleet.planner.constants"), *chances = NULL;
#define FIND_CONSTANT(name) &&find_constant(constants, #name, &name)
    if (constants CONSTANTS(FIND_CONSTANT))
        chances = PyObject_GetAttrString(constants, "CONVERGING");
    CONVERGING.count = 0;
    for (Py_ssize_t i = 0; chances && i < PyTuple_Size(chances); i++)
        *PUSH(CONVERGING) = PyFloat_AsDouble(PyTuple_GET_ITEM(chances, i));
    Py_XDECREF(chances);
    Py_XDECREF(constants);
    return !PyErr_Occurred();
}

/* For PyArg_ParseTuple. None becomes NULL. */
static int optional_arc(PyObject *object, Arc **arc) {
    *arc = object == Py_None ? NULL : object;
    if (!*arc || Py_IS_TYPE(object, ArcType)) return 1;
    PyErr_SetString(PyExc_TypeError, "expected an Arc or None");
    return 0;
}
