/* What each of the engine's methods writes for one pair. _engine.pyi describes the columns. */
#include "_detours.h"

typedef struct {
    PyObject_HEAD
    char *bytes;
    size_t size, room;
} Output;

enum { MOST_OUTPUTS = 8 };

typedef struct {
    Id number; /* of the pair */
    int is_masked, is_published;
    const Subject *subject;
    Id *clear;               /* for `may_cross` */
    Column offsets, letters; /* of the addresses' texts */
    Output *out[MOST_OUTPUTS];
} Call;

static inline void put(Output *out, const void *bytes, size_t size) {
    if (out->size + size > out->room)
        out->bytes = needed(realloc(out->bytes, out->room = 2 * (out->size + size)));
    memcpy(out->bytes + out->size, bytes, size);
    out->size += size;
}

static inline void put_id(Output *out, Id id) { put(out, &id, sizeof id); }
static inline Id ids_in(const Output *out) { return out->size / sizeof(Id); }

static void put_columns(Output *out, const Call *call, Columns columns) {
    for (int column = 0; columns; column++, columns >>= 1)
        if (columns & 1) put_id(out, call->number * WIDTH + column);
}

static void write_reference_path(const Pair *p, const Call *call) {
    Cells cells;
    walk(p, &cells);
    if (!call->is_masked) unmask_cells(p, &cells);
    if (follow_trace(p, &cells, false)) put_id(call->out[1], call->number);
    put(call->out[0], cells.at, sizeof cells.at);
}

static void write_graph(const Pair *p, const Call *call) {
    Output *const *out = call->out;
    Cells reference_path;
    walk(p, &reference_path);
    Graph graph = widen(p, &reference_path);
    Id places = ids_in(out[0]), edges = ids_in(out[3]);
    for (int place = 0; place < graph.nodes.count; place++) {
        put_id(out[0], call->number);
        put_id(out[1], graph.nodes.at[place]);
        put_id(out[2], is_end(&graph, place));
    }
    for (int n = 0; n < graph.count; n++) {
        const Edge *edge = &graph.edges[n];
        put_id(out[3], places + edge->near), put_id(out[4], places + edge->far);
        put_id(out[5], edge->gap);
        ROWS(k, edge->addresses) put_id(out[6], edges + n), put_id(out[7], graph.addresses.at[k]);
    }
}

static Path path_of(const Pair *p, bool is_published) {
    Cells reference_path;
    walk(p, &reference_path);
    Graph graph = widen(p, &reference_path);
    return infer(p, &reference_path, &graph, is_published);
}

static void write_path(const Pair *p, const Call *call) {
    Path path = path_of(p, call->is_published);
    put(call->out[0], path.cells.at, sizeof path.cells.at);
    put_columns(call->out[1], call, path.measured);
    EACH(met, path.branches) put_id(call->out[2], met + KEY(call->number * WIDTH, 0));
    put_columns(call->out[3], call, path.doubted);
    put_columns(call->out[4], call, path.placed);
    for (int column = 0; column < path.cells.length; column++)
        put_id(call->out[5], weakest_support(p, &path, column));
}

enum { INFERRED_HOP, MEASURED_HOP, SILENT_HOP, UNKNOWN_HOP };

static uint8_t evidence_at(const Path *path, int column) {
    Id cell = path->cells.at[column];
    if (cell < 0) return cell == SILENT ? SILENT_HOP : UNKNOWN_HOP;
    return path->measured & just(column) ? MEASURED_HOP : INFERRED_HOP;
}

static inline void put_int32(Output *out, int32_t value) { put(out, &value, sizeof value); }

static void write_hops(const Pair *p, const Call *call) {
    Output *const *out = call->out;
    Path path = path_of(p, true);
    for (int column = 0, n = 0; column < path.cells.length; column++) {
        put(out[1], &(uint8_t){column + 1}, 1);
        put(out[2], &(uint8_t){evidence_at(&path, column)}, 1);
        if (path.cells.at[column] >= 0) put_int32(out[4], path.cells.at[column]);
        for (; n < path.branches.count && HIGH(path.branches.at[n]) == column; n++)
            put_int32(out[4], LOW(path.branches.at[n]));
        put_int32(out[3], out[4]->size / sizeof(int32_t));
    }
    put_int32(out[0], out[1]->size);
}

static inline void put_text(Output *out, const char *text) { put(out, text, strlen(text)); }

static void put_number(Output *out, Id number) {
    if (number >= 10) put_number(out, number / 10);
    put(out, &(char){'0' + number % 10}, 1);
}

static void put_address(Output *out, const Call *call, const char *opening, Id address) {
    Id start = at(&call->offsets, address), stop = at(&call->offsets, address + 1);
    put_text(out, opening);
    put(out, bytes_at(&call->letters, start), stop - start);
    put_text(out, "\"");
}

/* Just as msgspec encodes each `answers.Hop`, which takes twenty times as long. */
static void write_json(const Pair *p, const Call *call) {
    static const char *evidence[] = {"inferred\"", "measured\"", "silent\"", "unknown\""};
    static const char *scopes[] = {"other_trees", "tree", "prefix"};
    Output *out = call->out[1];
    Path path = path_of(p, true);
    for (int column = 0, n = 0; column < path.cells.length; column++) {
        Id cell = path.cells.at[column], support = weakest_support(p, &path, column);
        put_text(out, column ? ",{\"hop\":" : "{\"hop\":");
        put_number(out, column + 1);
        put_text(out, ",\"addresses\":[");
        if (cell >= 0) put_address(out, call, "\"", cell);
        for (; n < path.branches.count && HIGH(path.branches.at[n]) == column; n++)
            put_address(out, call, ",\"", LOW(path.branches.at[n]));
        put_text(out, "],\"evidence\":\"");
        put_text(out, evidence[evidence_at(&path, column)]);
        if (cell == SILENT && path.measured & just(column)) put_text(out, ",\"met\":true");
        else if (path.placed & just(column)) put_text(out, ",\"placed\":true");
        if (support != NONE) {
            put_text(out, ",\"support\":{\"scope\":\"");
            put_text(out, scopes[HIGH(support)]);
            put_text(out, "\",\"flows\":");
            put_number(out, LOW(support));
            put_text(out, "}");
        }
        put_text(out, "}");
    }
    put_int32(call->out[0], out->size);
}

static void write_parts(const Pair *p, const Call *call) {
    List parts = cross(p, call->subject, call->clear).parts;
    EACH(part, parts) put_id(call->out[0], KEY(call->number, part));
}

static void write_seen(const Pair *p, const Call *call) {
    if (seen_crossing(p, call->subject).count) put_id(call->out[0], call->number);
}

static void write_way_round(const Pair *p, const Call *call) {
    Crossing crossing = cross(p, call->subject, call->clear);
    Id flows = 0;
    put_id(call->out[0], way_round(p, call->subject, crossing, &flows));
    put_id(call->out[1], flows);
    put_id(call->out[2], crossing.parts.count ? crossing.parts.at[0] : NONE);
}
