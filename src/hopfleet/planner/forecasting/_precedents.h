/* The votes of a tree's precedents. See precedents.py. */
#include "_stretches.h"

typedef struct {
    const uint16_t *columns; /* of Node.taken, the most alike first */
    Py_ssize_t count;
} Precedents;

/* Among those from `first` to the free `place`, so that the likeliest stay first. */
static void insert(Way *first, Way *place, Way way) {
    for (; place > first && place[-1].chance < way.chance; place--) *place = place[-1];
    *place = way;
}

/* `usual`, moved toward the arcs that the nearest precedents took. It stays until the next call. */
static const ResponderEstimate *with_votes(const ResponderEstimate *usual, Node *node, Precedents precedents) {
    static ResponderEstimate voted;
    static ARRAY(Way) ways;
    PyObject *row = OF(node, Node_taken);
    if (!precedents.count || usual->width < 2 || !PyByteArray_GET_SIZE(row)) return usual;
    const unsigned char *taken = (const unsigned char *)PyByteArray_AS_STRING(row);
    unsigned char votes[256] = {0};
    int voters = 0;
    for (int i = 0; i < precedents.count && voters < VOTERS; i++)
        if (taken[precedents.columns[i]]) votes[taken[precedents.columns[i]]]++, voters++;
    if (!voters) return usual;
    double usual_votes = USUAL_VOTES / voters, total = usual_votes;
    ways.count = 0;
    for (int i = 0; i < usual->width; i++) {
        Way way = usual->ways[i];
        way.chance = usual_votes * way.chance + votes[way.number], total += votes[way.number];
        Way *place = PUSH(ways);
        insert(ways.at, place, way);
    }
    voted = (ResponderEstimate){.ways = ways.at, .width = ways.count};
    for (int i = 0; i < ways.count; i++) voted.likely += (ways.at[i].chance /= total) >= LEAST_WEIGHT;
    voted.doubt = doubt_about(&voted, ways.at[0].arc);
    return &voted;
}

/* `usual`, moved toward the steps that the tree had in the last map. See last_trees.py. */
static const ResponderEstimate *with_last(const ResponderEstimate *usual, Node *node, PyObject *last, double trust) {
    static ResponderEstimate moved;
    static ARRAY(Way) ways;
    PyObject *links = trust && usual->width ? PyDict_GetItem(last, node) : NULL;
    Py_ssize_t steps = links ? PyList_GET_SIZE(links) : 0;
    if (!steps) return usual;
    ways.count = moved.likely = 0;
    for (int i = 0; i < usual->width; i++) {
        Way way = usual->ways[i];
        way.chance *= 1 - trust;
        for (int k = 0; k < steps; k++)
            if (OF(PyList_GET_ITEM(links, k), Link_arc) == way.arc) way.chance += trust / steps;
        moved.likely += way.chance >= LEAST_WEIGHT;
        Way *place = PUSH(ways);
        insert(ways.at, place, way);
    }
    moved.ways = ways.at, moved.width = ways.count;
    moved.doubt = doubt_about(&moved, ways.at[0].arc);
    return &moved;
}
