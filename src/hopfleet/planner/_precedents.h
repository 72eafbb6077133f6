/* The votes of a tree's precedents. See precedents.py. */
#include "_stretches.h"

typedef struct {
    const uint16_t *columns; /* of Node.taken, the most alike first */
    Py_ssize_t count;
} Precedents;

/* `usual`, moved toward the arcs that the nearest precedents took. It stays until the next call. */
static const Outlook *with_votes(const Outlook *usual, Node *node, Precedents precedents) {
    static Outlook voted;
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
        for (; place > ways.at && place[-1].chance < way.chance; place--) *place = place[-1];
        *place = way;
    }
    voted = (Outlook){.ways = ways.at, .width = ways.count};
    for (int i = 0; i < ways.count; i++) voted.likely += (ways.at[i].chance /= total) >= LEAST_WEIGHT;
    voted.doubt = doubt_about(&voted, ways.at[0].arc);
    return &voted;
}
