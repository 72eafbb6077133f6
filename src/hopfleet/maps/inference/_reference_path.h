/* A pair's reference path: one flow's path, joined from an approach, a crossing and its trees. */
#include "_index.h"

enum { END = -1, SILENT = -2, UNKNOWN = -3 };
enum { WIDTH = MAX_HOP_LIMIT + 1 }; /* leaves room to say that a path goes on */

/* Column 0 is hop 1. A cell is an address or a marker, and END from `length` on. */
typedef struct {
    int32_t at[WIDTH];
    int length;
} Cells;

#define ANSWERING(column, cells)                                                                   \
    for (int column = 0; column < (cells)->length; column++)                                       \
        if ((cells)->at[column] >= 0)

static inline void append(Cells *cells, Id cell) {
    if (cells->length == WIDTH) fail(PyExc_IndexError, "the map's index has an endless path");
    cells->at[cells->length++] = cell;
}

static void pad(Cells *cells, int length, Id marker) {
    while (cells->length < length) append(cells, marker);
}

static void cut(Cells *cells, int length) {
    while (cells->length > length) cells->at[--cells->length] = END;
}

static bool passes(const Cells *cells, Id cell) {
    for (int column = 0; column < cells->length; column++)
        if (cells->at[column] == cell) return true;
    return false;
}

static bool is_complete(const Cells *cells) { return !passes(cells, UNKNOWN); }

/* Fills in the hops before the last, starting with this approach. */
static void go_back(const Index *ix, Cells *cells, Id row) {
    for (int column = cells->length - 1; row != NONE && column > 0;
         row = at(&ix->approaches_previous, row)) {
        Id near = at(&ix->approaches_near, row);
        for (int gap = at(&ix->approaches_gap, row); gap && column; gap--)
            cells->at[--column] = SILENT;
        if (column-- && near != NONE) cells->at[column] = near;
    }
}

/* Adds hops, starting with this onward step. */
static void go_on(const Pair *p, Cells *cells, Id row) {
    for (; row != NONE; row = at(&p->ix->onward_next, row)) {
        Id far = at(&p->ix->onward_far, row), column = cells->length + at(&p->ix->onward_gap, row);
        /* Coming round again ends a prefix that loops. Elsewhere the steps disagree. */
        bool is_again = passes(cells, far);
        if (far == NONE || (is_again && p->loops)) return;
        if (is_again || column >= MAX_HOP_LIMIT) break;
        pad(cells, column, SILENT);
        append(cells, far);
    }
    append(cells, UNKNOWN);
}

/* The first column from which the tree has a step, or WIDTH. */
static int graft_of(const Index *ix, const Cells *cells, Id tree) {
    ANSWERING(column, cells)
        if (has(&ix->onward_key, tree, cells->at[column])) return column;
    return WIDTH;
}

static void follow_steps(const Pair *p, Cells *cells) {
    const Index *ix = p->ix;
    Id own = find(&ix->crossings_key, KEY(p->tree, p->vantage));
    Id crossing = own != NONE ? own : find(&ix->crossings_key, KEY(p->base, p->vantage));
    memset(cells->at, END, sizeof cells->at);
    cells->length = 0;
    if (crossing != NONE) {
        pad(cells, at(&ix->crossings_hop, crossing) - 1, UNKNOWN);
        append(cells, at(&ix->crossings_address, crossing));
        go_back(ix, cells, at(&ix->crossings_approach, crossing));
        go_on(p, cells, at(&ix->crossings_step, crossing));
    }
    if (own != NONE) return;
    /* It runs through the tree's base, and switches to the tree where it first meets it. */
    int graft = graft_of(ix, cells, p->tree);
    cut(cells, graft == WIDTH ? 0 : graft + 1);
    go_on(p, cells, graft == WIDTH ? NONE : find(&ix->onward_key, KEY(p->tree, cells->at[graft])));
}

/* Puts back the routers that a walk has skipped behind a per-packet balancer. */
static void undo_shortcuts(const Index *ix, Cells *cells) {
    for (int column = cells->length - 1; column > 0 && cells->length < MAX_HOP_LIMIT; column--) {
        int32_t *far = cells->at + column;
        Id row = *far < 0 || far[-1] < 0 ? NONE : find(&ix->shortcuts_key, KEY(far[-1], *far));
        if (row == NONE || passes(cells, at(&ix->shortcuts_between, row))) continue;
        memmove(far + 1, far, (cells->length++ - column) * sizeof *far);
        *far = at(&ix->shortcuts_between, row);
    }
}

static bool may_be_one_router(const Index *ix, Id a, Id b) {
    const Column *router =
        ix->identities_identity.length ? &ix->identities_identity : &ix->addresses_router;
    return at(router, a) == at(router, b);
}

enum { TURN_BITS = 12 };

/* Whether the third of three hops in a row may be back at the first one's router. Each thread
   remembers the answers, or all would queue for the GIL. */
static bool turns_back(const Index *ix, const int32_t *hops) {
    static _Thread_local struct Turn {
        int32_t hops[3];
        int serial;
        bool is_back;
    } turns[1 << TURN_BITS];
    if (!may_be_one_router(ix, hops[0], hops[2])) return false;
    uint32_t hash = 0;
    for (int n = 0; n < 3; n++) hash = (hash + hops[n]) * 0x9E3779B1;
    struct Turn *turn = &turns[hash >> (32 - TURN_BITS)];
    if (turn->serial != ix->serial || memcmp(turn->hops, hops, sizeof turn->hops)) {
        bool is_back = ask(ix->turns_back, "LLL", hops[0], hops[1], hops[2]);
        *turn = (struct Turn){{hops[0], hops[1], hops[2]}, ix->serial, is_back};
    }
    return turn->is_back;
}

static bool was_taken(const Index *ix, Id tree, Id node, Id arc) {
    ROWS(row, rows_at(&ix->steps_key, KEY(tree, node)))
        if (at(&ix->steps_measured, row) && at(&ix->steps_arc, row) == arc) return true;
    return false;
}

/* Whether a path seems to pass its last router at this column, before it has joined its tail.
   The budget also joins routers in a row, but then flows toward the tail have met the next hop. */
static bool passes_its_end(const Pair *p, const Cells *cells, int column) {
    Id here = cells->at[column], next = cells->at[column + 1], last = cells->at[cells->length - 1];
    return p->base != NONE && next >= 0 && last >= 0 && may_be_one_router(p->ix, here, last) &&
           column < graft_of(p->ix, cells, p->tree) && flows_toward(p->ix, p->tree, last) &&
           !flows_toward(p->ix, p->tree, next);
}

/* A path that comes back to a router goes on from its first visit, unless flows toward its tree
   were seen to leave that way. Only the widest such detour is cut. */
static void cut_detour(const Pair *p, Cells *cells) {
    int columns[WIDTH], nodes[WIDTH], count = 0, start = 0, stop = 1;
    ANSWERING(column, cells)
        columns[count] = column, nodes[count++] = node_of(p->ix, cells->at[column]);
    for (int first = 0; first + 2 < count; first++) {
        int again = first + 1, gap = columns[again] - columns[first] - 1;
        while (again < count && nodes[again] != nodes[first]) again++;
        if (again == count && passes_its_end(p, cells, columns[first])) again--;
        if (again == count || again == first + 1) {
            again = first + 2;
            if (columns[again] != columns[first] + 2) continue;
            if (!turns_back(p->ix, cells->at + columns[first])) continue;
        }
        Id away = arc_between(p->ix, nodes[first], nodes[first + 1], gap);
        if (again - first > stop - start && !was_taken(p->ix, p->tree, nodes[first], away))
            start = first, stop = again;
    }
    if (stop - start == 1) return;
    Cells whole = *cells;
    cut(cells, columns[start] + 1);
    for (int column = columns[stop] + 1; column < whole.length; column++)
        append(cells, whole.at[column]);
}

/* Some routers answer each vantage from the interface that leads back to it. */
static Id face_of(const Pair *p, Id address, Id otherwise) {
    Id row = find(&p->ix->faces_key, KEY(p->vantage, address));
    return row == NONE ? otherwise : at(&p->ix->faces_face, row);
}

static void show_faces(const Pair *p, Cells *cells) {
    ANSWERING(column, cells)
        if (!has_branches(p->ix) || at(&p->ix->nodes_has_faces, cells->at[column]))
            cells->at[column] = face_of(p, cells->at[column], cells->at[column]);
}

/* With stand-ins. A reference path whose end is not known ends with UNKNOWN. */
static void walk(const Pair *p, Cells *cells) {
    follow_steps(p, cells);
    undo_shortcuts(p->ix, cells);
    if (has_branches(p->ix) && !p->loops) cut_detour(p, cells);
    show_faces(p, cells);
}

static Id target_of(const Pair *p) {
    const Column *addresses = &p->ix->addresses_address;
    const void *target = bytes_at(&p->ix->prefixes_address, p->prefix);
    for (Id start = 0, stop = addresses->length; start < stop;) {
        Id middle = (start + stop) / 2, order = memcmp(bytes_at(addresses, middle), target, 16);
        if (!order) return middle;
        if (order < 0) start = middle + 1;
        else stop = middle;
    }
    return UNKNOWN;
}

/* What a router answers from in the place of its stand-in, or UNKNOWN. */
static inline Id unmask(const Pair *p, Id address) {
    Id row = p->ix->stand_ins_address.length ? seek(&p->ix->stand_ins_address, address) : NONE;
    Id shown = row == NONE ? address : at(&p->ix->stand_ins_shown, row);
    return shown == NONE ? target_of(p) : shown;
}

static void unmask_cells(const Pair *p, Cells *cells) {
    ANSWERING(column, cells) cells->at[column] = unmask(p, cells->at[column]);
}

/* Gives a pair that has a trace of its own its cells, and returns whether it has. A watched pair
   whose tree has its flow counts as such only in the path that `is_published`. */
static bool follow_trace(const Pair *p, Cells *cells, bool is_published) {
    bool is_watched = is_published && p->ix->watched_key.length;
    const Column *keys = is_watched ? &p->ix->watched_key : &p->ix->traces_key;
    Id first = reply_key(p->own, p->vantage, 0, 0);
    Rows all = under(keys, p->own);
    Rows rows = {search(keys, all, first), search(keys, all, first + (1 << 16))};
    if (count_of(rows)) cut(cells, 0);
    ROWS(row, rows) append(cells, at(is_watched ? &p->ix->watched_cell : &p->ix->traces_cell, row));
    return count_of(rows);
}
