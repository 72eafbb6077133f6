/* The booking loop: committing claims, serving queues, and learning. _calendar.pyi documents the
 * types, and the Python around it decides every rate. */
#include "_prices.h"

/* Replies that were not paid for in full are a rush, if so many of a router's room come within
 * the time that its bucket takes to fill. */
#define FILLING_SLOTS 0.6 /* for each of them */
#define OWN_HOPS 2 /* of a vantage, whose replies may not pass its firewall */
#define RUSH_PART 0.7
#define WIDE_RUSH 9 /* at least, or a few tight routers would keep stopping a whole fleet */

static int commit(Claim *claim, const Entries *entries, double arrival, double now) {
    for (int i = 0; i < entries->count; i++) {
        const Entry *entry = &entries->at[i];
        if (!entry->cost_s) continue;
        if (entry->interface) claim->booked_at |= bloom(entry->account, claim, i);
        if (entry->doubtful && entry->interface && claim->checked < MOST_CHECKED)
            claim->checks[claim->checked++] = (Chance){entry->interface, entry->doubtful};
        /* The invariant: every booking has time of its own, right where it arrives. */
        double end = take(entry->line, grain(arrival), entry->cost_s, now);
        if (end > arrival + entry->cost_s + GRAIN_S + 2 * ROUNDING_S) {
            PyErr_SetString(PyExc_AssertionError, "a calendar was overbooked");
            return -1;
        }
    }
    int failed = add_slot(claim->client, (Slot){claim->id, arrival - claim->delay_s});
    claim->arrival = arrival;
    keep(&claim->client->sent, MOST_SENT, claim);
    stop_waiting(claim);
    return failed;
}

typedef enum { FAILED = -1, BOOKED, MOVED, BOUNCED, STAYS } Fate;

static double soonest(const Claim *claim, double now) {
    return larger(claim->not_before, now + claim->client->lead_s) + claim->delay_s;
}

static double horizon_of(const Claim *claim, double now) {
    return larger(soonest(claim, now), now + claim->client->queue_lead_s);
}

/* Whether the first of an account's queue must wait on. If so, the queue's next turn is set. */
static int is_full(const Scheduler *sched, Timeline *a, double horizon, double cost_s, double now) {
    double wait_s = earliest(a, horizon, cost_s) - horizon - sched->window_s;
    if (wait_s > 0) a->turn_at = now + smaller(wait_s, WINDOW_S);
    return wait_s > 0;
}

/* Claims that leave a busy account's queue for another are likely to come back, at some cost. Those
 * that leave an idle one will not, and they keep all behind them waiting. */
static int has_bounced_enough(const Timeline *a, int bounces, double horizon, double now) {
    if (bounces % BOUNCES_PER_TURN) return 0;
    return bounces == MOST_BOUNCES || owed_s(a, now) > (horizon + WINDOW_S - now) / 2;
}

static int note_wait(const Claim *claim, Timeline *cause, double seconds) {
    if (!claim->client->waits || !cause) return 0;
    PyObject *row = Py_BuildValue("LOd", claim->id, cause, seconds);
    int failed = !row || PyList_Append(claim->client->waits, row);
    Py_XDECREF(row);
    return failed;
}

/* While claims wait for a router, their streams hear only of others and forget it. The whole queue
 * would then leave at once. So a claim keeps the chance for which it waits. */
static void keep_cause(Claim *claim, const Entries *entries, const Account *blocking) {
    for (const Entry *each = entries->at; each < entries->at + entries->count; each++) {
        const Account *router = each->account;
        if (!each->interface || router->is_shadow || is_tight(router)) continue;
        double chance = each->doubtful ? each->doubtful : each->chance;
        if ((router == blocking || router->family == (PyObject *)blocking) &&
            chance > larger(each->named, claim->awaited.chance))
            claim->awaited = (Chance){each->interface, chance};
    }
}

/* Book a claim, or queue it at the account that holds it up. `turn` is the one that it waited at.
 */
static Fate attempt(Scheduler *sched, Claim *claim, Timeline *turn, double now) {
    Entries entries;
    if (note_wait(claim, turn, now - claim->since)) return FAILED;
    claim->since = now;
    claim->responder_estimate.doubt = doubt_of(&claim->responder_estimate);
    if (price(sched, claim, now, &entries)) return FAILED;
    double horizon = horizon_of(claim, now), from = turn ? horizon : soonest(claim, now);
    /* One that two busy routers pass back and forth looks ever further ahead. */
    double further_s = WINDOW_S * smaller(claim->moves, MOST_MOVES);
    double limit = smaller(horizon + sched->window_s + further_s, sched->until);
    double arrival = from;
    Entry *blocking = NULL;
    for (int i = 0; i < entries.count; i++) {
        Entry *entry = &entries.at[i];
        Timeline *a = entry->line;
        if (!entry->cost_s) continue;
        if (a == turn && (arrival = earliest(a, from, entry->cost_s)) > from + sched->window_s)
            return enqueue(sched, a, waiter_of(claim, entry)) ? FAILED : STAYS;
        if (a != turn && claim->passes < FREE_PASSES && a->waiting && entry->cost_s > SLIGHT_S &&
            precedes(a->queue[0], waiter_of(claim, entry)))
            if (!blocking || a->waiting > blocking->line->waiting) blocking = entry;
    }
    /* Of the accounts that put it off, the one where it needs most time is likeliest to again. */
    Entry *dearest = NULL;
    for (int i = 0, agreed = 0; !blocking && agreed < entries.count; i = (i + 1) % entries.count) {
        Entry *entry = &entries.at[i];
        double at = entry->cost_s ? earliest(entry->line, arrival, entry->cost_s) : arrival;
        agreed = at > arrival ? 1 : agreed + 1;
        if (at > arrival && (!dearest || at > limit + WINDOW_S || entry->cost_s > dearest->cost_s))
            dearest = entry;
        if (entry->cost_s && (arrival = at) > limit)
            blocking = dearest ? dearest : entry, claim->moves += turn != NULL;
    }
    if (!blocking) {
        Timeline *cause = turn || !dearest ? turn : dearest->line;
        if (note_wait(claim, cause, arrival - soonest(claim, now))) return FAILED;
        return commit(claim, &entries, arrival, now) ? FAILED : BOOKED;
    }
    keep_cause(claim, &entries, blocking->account);
    if (enqueue(sched, blocking->line, waiter_of(claim, blocking))) return FAILED;
    if (blocking->line == turn) return STAYS;
    return turn && ++claim->passes > FREE_PASSES ? BOUNCED : MOVED;
}

/* The sched's methods */

static PyObject *sched_submit(Scheduler *sched, PyObject *args) {
    Client *client;
    PyObject *packed;
    double now;
    if (!PyArg_ParseTuple(args, "O!Sd", &ClientType, &client, &packed, &now)) return NULL;
    const char *at = PyBytes_AS_STRING(packed), *end = at + PyBytes_GET_SIZE(packed);
    if (!is_well_packed(at, end)) return PyErr_Format(PyExc_ValueError, "malformed claims");
    make_room(&sched->by_address), make_room(&sched->streams);
    double lag_s = 0;
    for (const Wish *wish, *last = NULL; at < end; at += size_of(last = wish)) {
        const char *ahead = (const char *)(wish = (const Wish *)at);
        for (int depth = DEPTHS; depth >= 0 && (ahead += size_of((Wish *)ahead)) < end; depth--)
            fetch_wish(sched, (Wish *)ahead, depth - 1);
        Claim claim = {client, sched->serial++, wish->id, .rank = wish->rank,
                       .not_before = now + client->lead_s + wish->hold_s, .delay_s = wish->delay_s,
                       .vantage = wish->vantage, .flags = wish->flags,
                       .hop_limit = wish->hop_limit};
        if (read_responder_estimate(sched, wish, &claim.responder_estimate) || count_queued(sched, &claim.responder_estimate, 1))
            return NULL;
        claim.responder_estimate.doubt = doubt_of(&claim.responder_estimate);
        /* A loop or a refusal takes all of one flow's next hops to the same router. */
        int goes_on =
            last && last->vantage == wish->vantage && last->hop_limit + 1 == wish->hop_limit;
        lag_s = goes_on && claim.responder_estimate.doubt > UNLIKELY ? lag_s + 0.5 / sched->first_rate : 0;
        claim.not_before += smaller(lag_s, 2 * WINDOW_S);
        claim.order = order_of(&claim, sched->order = larger(now, sched->order + 1e-6));
        size_t size = (char *)&claim.responder_estimate.footprint[claim.responder_estimate.named] - (char *)&claim;
        Claim *kept = PyMem_Malloc(size);
        if (!kept) return PyErr_NoMemory();
        Py_INCREF(client);
        if (attempt(sched, memcpy(kept, &claim, size), NULL, now) == FAILED) return NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *sched_serve(Scheduler *sched, PyObject *arg) {
    double now = PyFloat_AsDouble(arg);
    PyObject *accounts = sched->to_serve;
    if (PyErr_Occurred()) return NULL;
    sweep_streams(sched, now);
    for (Py_ssize_t i = PyList_GET_SIZE(accounts) - 1; i >= 0; i--) {
        Timeline *a = (Timeline *)PyList_GET_ITEM(accounts, i);
        fetch_queues(accounts, i, now);
        for (int bounces = 0; a->waiting && a->turn_at <= now;) {
            Claim *claim = a->queue[0].claim;
            if (claim->client->gone) {
                discard(dequeue(a));
                continue;
            }
            double horizon = horizon_of(claim, now);
            if (is_full(sched, a, horizon, a->queue[0].cost_s, now)) break;
            fetch_responder_estimate(&claim->responder_estimate, 0);
            dequeue(a);
            if (a->waiting) fetch_claim(a->queue[0].claim);
            for (int depth = 1; depth < DEPTHS; depth++) fetch_responder_estimate(&claim->responder_estimate, depth);
            Fate fate = attempt(sched, claim, a, now);
            if (fate == FAILED) return NULL;
            if (fate == STAYS || (fate == BOUNCED && has_bounced_enough(a, ++bounces, horizon, now)))
                a->turn_at = larger(a->turn_at, now + GRAIN_S);
        }
        if (a->waiting) continue;
        a->listed_to_serve = 0;
        Py_ssize_t last = PyList_GET_SIZE(accounts) - 1;
        PyList_SetItem(accounts, i, Py_NewRef(PyList_GET_ITEM(accounts, last)));
        if (PyList_SetSlice(accounts, last, last + 1, NULL)) return NULL;
    }
    Py_RETURN_NONE;
}

static void log_reply(Scheduler *sched, Interface *responder, const Claim *claim, const Answer *answer) {
    if (!sched->log && !(sched->log = PyMem_Calloc(MOST_LOGGED, sizeof(Logged))))
        Py_FatalError("out of memory");
    Reply reply = {claim->arrival - claim->delay_s, answer->delay_s, answer->vantage,
                   answer->is_refused};
    sched->log[++sched->logged % MOST_LOGGED] = (Logged){reply, responder->logged};
    responder->logged = sched->logged;
}

static double weight_of_reply(const Account *router) {
    return 1 / larger(smaller(router->replies, COPIED_REPLIES), 1);
}

/* Probes pay for the copies that recent replies had. Any more are paid for afterwards. */
static void hear_copy(Account *router, double now) {
    owe(&router->line, router->slot_s / (1 + router->copies), now);
    router->copies += weight_of_reply(router);
}

/* Results come out of order, so a reply counts toward those on both sides of it. */
static double add_to_rush(Account *router, double arrival, double unpaid) {
    double since_s = arrival - router->rush_at;
    double kept = expf(-fabs(since_s) / (FILLING_SLOTS * router->room * router->slot_s));
    router->rush = since_s < 0 ? router->rush + unpaid * kept : router->rush * kept + unpaid;
    router->rush_at = larger(router->rush_at, arrival);
    return router->rush;
}

static void make_way(PyObject *shared, double slots, double now) {
    Account *a = (Account *)shared;
    if (a) owe(&a->line, slots * cost_s(a, 1), now);
}

/* A surprise is paid for afterwards, and so is the rest of a slot in a rush. */
static void pay_for(const Scheduler *sched, Account *router, const Claim *claim, double chance, double now) {
    /* A stream may have learned of the router only after this booking. */
    double unpaid = claim && is_booked_at(claim, router) ? 1 - chance : 1;
    double rush = claim && unpaid ? add_to_rush(router, claim->arrival, unpaid) : 0;
    int is_rush = rush > RUSH_PART * router->room && !router->is_shadow;
    if (is_rush && !router->limited) { /* no whole stream waits for a learned limit */
        int is_wide = rush > larger(router->room, WIDE_RUSH);
        refute(&claim->responder_estimate, router, is_wide);
        for (Py_ssize_t hop = 0; is_wide && hop < PyList_GET_SIZE(sched->hops); hop++)
            ((Account *)PyList_GET_ITEM(sched->hops, hop))->replies /= 2;
    }
    if (unpaid < 1 && !is_rush) return;
    make_way((PyObject *)router, unpaid, now), make_way(router->family, unpaid, now);
    make_way(router->vicinity, unpaid, now);
    router->surprises *= expf(smaller(router->surprised_at - now, 0) / sched->memory_s);
    router->surprises++, router->surprised_at = now;
    if (claim && unpaid == 1 && router->is_placed) router->is_placed = router->review_replies = 0;
}

/* `claim` is NULL if it has been forgotten. */
static int hear(Scheduler *sched, Interface *responder, const Claim *claim, const Answer *answer) {
    Account *router = responder->router;
    if (router->is_shadow) return 0;
    sched->tightness = larger(sched->tightness, router->tightness);
    if (router->frail) sched->frail_slot_s = larger(sched->frail_slot_s, router->slot_s);
    sched->answering += !responder->replies++;
    router->replies++;
    router->copies *= 1 - weight_of_reply(router);
    if (claim && !answer->is_refused && (!router->nearest || claim->hop_limit < router->nearest))
        router->nearest = claim->hop_limit;
    /* Limits are learned from the log, and no bucket explains another router's replies. */
    if (claim && answer->is_refused != PRESUMED) log_reply(sched, responder, claim, answer);
    if (claim && !answer->is_refused) { /* a late refusal spends its token at another time */
        double second = floor(claim->arrival);
        if (second > router->second) router->second = second, router->in_second = 0;
        router->in_second += second == router->second;
        router->peak = larger(router->peak, router->in_second);
    }
    if (router->limited) {
        PyObject *row = Py_BuildValue("OiN", responder->address, answer->vantage,
                                      PyBool_FromLong(answer->is_refused));
        int failed = !row || PyList_Append(sched->watched, row);
        Py_XDECREF(row);
        if (failed) return -1;
    }
    return review_if_due(sched, router);
}

static void count_at_hop(Scheduler *sched, int limit, const Claim *claim, const Account *router) {
    Account *hop = (Account *)PyList_GET_ITEM(sched->hops, limit);
    hop->replies++, hop->frail |= router && router->frail;
    hop->surprises += router && !router->is_shadow && !is_booked_at(claim, router);
    if ((hop->doubts += claim->responder_estimate.doubt) > 2 * LEAST_TRIALS)
        hop->doubts /= 2, hop->surprises /= 2;
}

/* Unforeseen replies from many pieces are no sign that a stream is spread over many routers. */
static Account *as_sampled(Account *router, const ResponderEstimate *o) {
    if (!router->head || router->limited) return router;
    for (int i = 0; i < o->named; i++)
        if (o->footprint[i].interface->router == router) return router;
    return router->head->router;
}

static void settle(Scheduler *sched, Client *client, const Answer *answer, const Answer *end,
                   double now) {
    static const ResponderEstimate forgotten = {.doubt = 1};
    make_room(&sched->by_address);
    for (; answer < end; answer++) {
        Interface *interface = NULL;
        Entries entries;
        for (int depth = -2; depth < DEPTHS; depth++)
            if (DEPTHS - depth < end - answer)
                fetch_answer(sched, client, answer + DEPTHS - depth, depth);
        if (answer->id == ECHOED) continue;
        if (answer->is_answered && !(interface = interface_at(sched, answer->responder))) return;
        if (interface && answer->id == COPY) {
            hear_copy(interface->router, now);
            Py_DECREF(interface);
            continue;
        }
        Claim *claim = take_kept(client->sent, MOST_SENT, answer->id);
        if (!claim) claim = take_kept(client->silent, MOST_SILENT, answer->id);
        const ResponderEstimate *responder_estimate = claim ? &claim->responder_estimate : &forgotten;
        Account *router = interface ? as_sampled(interface->router, responder_estimate) : NULL;
        learn(responder_estimate, router, &entries, now);
        if (claim) check_chances(claim, router);
        if (router) pay_for(sched, router, claim, entry_of(&entries, router)->chance, now);
        int failed = interface && hear(sched, interface, claim, answer);
        int is_afar = claim && answer->delay_s && claim->hop_limit > OWN_HOPS;
        Interface *inlet = is_afar ? inlet_of(sched, claim) : NULL;
        if (inlet) inlet->replies++, log_reply(sched, inlet, claim, answer);
        if (claim && pays_at_hop(claim)) {
            count_at_hop(sched, claim->hop_limit, claim, router);
            count_at_hop(sched, ANY_HOP, claim, router && router->is_adrift ? router : NULL);
        }
        if (claim && interface && interface->router->is_shadow)
            keep(&client->silent, MOST_SILENT, claim);
        else
            free_claim(claim);
        Py_XDECREF(interface);
        if (failed) return;
    }
}

static PyObject *sched_settle(Scheduler *sched, PyObject *args) {
    Client *client;
    PyObject *packed;
    double now;
    if (!PyArg_ParseTuple(args, "O!Sd", &ClientType, &client, &packed, &now)) return NULL;
    if (PyBytes_GET_SIZE(packed) % sizeof(Answer))
        return PyErr_Format(PyExc_ValueError, "malformed answers");
    const Answer *answers = (const Answer *)PyBytes_AS_STRING(packed);
    settle(sched, client, answers, answers + PyBytes_GET_SIZE(packed) / sizeof(Answer), now);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *sched_replies_of(Scheduler *sched, PyObject *args) {
    Interface *interface;
    int most, count = 0;
    if (!PyArg_ParseTuple(args, "O!i", &InterfaceType, &interface, &most)) return NULL;
    Reply *replies = PyMem_New(Reply, most);
    if (!replies) return PyErr_NoMemory();
    for (long long n = interface->logged; n && n > sched->logged - MOST_LOGGED && count < most;) {
        replies[count++] = sched->log[n % MOST_LOGGED].reply;
        n = sched->log[n % MOST_LOGGED].before;
    }
    PyObject *packed = PyBytes_FromStringAndSize((char *)replies, count * sizeof(Reply));
    PyMem_Free(replies);
    return packed;
}

static PyObject *account_owe(Timeline *a, PyObject *args) {
    double cost, now;
    if (!PyArg_ParseTuple(args, "dd", &cost, &now)) return NULL;
    owe(a, cost, now);
    Py_RETURN_NONE;
}

static PyObject *account_owed_s(Timeline *a, PyObject *args) {
    double now;
    return PyArg_ParseTuple(args, "d", &now) ? PyFloat_FromDouble(owed_s(a, now)) : NULL;
}

/* Types */

static void timeline_free(Timeline *a) {
    while (a->waiting) discard(dequeue(a));
    clear_spans(a);
    PyMem_Free(a->queue);
    Py_TYPE(a)->tp_free(a);
}

static void account_free(Account *a) {
    Py_XDECREF(a->family);
    Py_XDECREF(a->head);
    Py_XDECREF(a->block);
    Py_XDECREF(a->vicinity);
    Py_XDECREF(a->interface);
    timeline_free(&a->line);
}

static void interface_free(Interface *interface) {
    Py_XDECREF(interface->address);
    Py_XDECREF(interface->router);
    Py_TYPE(interface)->tp_free(interface);
}

static void sched_free(Scheduler *sched) {
    for (PyMemberDef *member = SchedulerType.tp_members; member->name; member++)
        if (member->type == T_OBJECT_EX) Py_XDECREF(*(PyObject **)((char *)sched + member->offset));
    PyMem_Free(sched->by_address.lines);
    for (size_t i = 0; sched->streams.lines && i <= sched->streams.mask; i++)
        Py_XDECREF(sched->streams.lines[i].value);
    PyMem_Free(sched->streams.lines);
    PyMem_Free(sched->log);
    Py_TYPE(sched)->tp_free(sched);
}

static void client_free(Client *client) {
    for (int i = 0; client->sent && i < MOST_SENT; i++) free_claim(client->sent[i]);
    for (int i = 0; client->silent && i < MOST_SILENT; i++) free_claim(client->silent[i]);
    PyMem_Free(client->sent);
    PyMem_Free(client->silent);
    Py_XDECREF(client->slots);
    Py_XDECREF(client->waits);
    Py_TYPE(client)->tp_free(client);
}

#define NUMBER(type, name) {#name, T_DOUBLE, offsetof(type, name)}
#define OBJECT(type, name) {#name, T_OBJECT_EX, offsetof(type, name)}
#define FLAG(type, name) {#name, T_BOOL, offsetof(type, name)}
#define TYPE(name, free, methods, ...)                                                             \
    static PyTypeObject name##Type = {PyVarObject_HEAD_INIT(NULL, 0).tp_name =                     \
                                          "hopfleet.budget._calendar." #name,                      \
                                      .tp_basicsize = sizeof(name),                                \
                                      .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE,        \
                                      .tp_new = PyType_GenericNew,                                 \
                                      .tp_dealloc = (destructor)free,                              \
                                      .tp_methods = methods,                                       \
                                      .tp_members = (PyMemberDef[]){__VA_ARGS__, {NULL}}}

static PyMethodDef account_methods[] = {
    {"owe", (PyCFunction)account_owe, METH_VARARGS},
    {"owed_s", (PyCFunction)account_owed_s, METH_VARARGS},
    {NULL},
};
static PyMethodDef sched_methods[] = {
    {"submit", (PyCFunction)sched_submit, METH_VARARGS},
    {"serve", (PyCFunction)sched_serve, METH_O},
    {"settle", (PyCFunction)sched_settle, METH_VARARGS},
    {"replies_of", (PyCFunction)sched_replies_of, METH_VARARGS},
    {NULL},
};

TYPE(Account, account_free, account_methods, NUMBER(Timeline, opens_at), NUMBER(Timeline, taken_s),
     {"waiting", T_INT, offsetof(Timeline, waiting), READONLY}, NUMBER(Account, slot_s),
     NUMBER(Account, allowance_s), NUMBER(Account, unnamed), NUMBER(Account, peak),
     NUMBER(Account, theta), NUMBER(Account, growth), NUMBER(Account, room),
     NUMBER(Account, tightness), NUMBER(Account, reserve), NUMBER(Account, replies),
     NUMBER(Account, queued), NUMBER(Account, review_replies), NUMBER(Account, review_load),
     OBJECT(Account, interface), OBJECT(Account, family), OBJECT(Account, block), FLAG(Account, limited),
     FLAG(Account, frail), FLAG(Account, is_trial), OBJECT(Account, head), OBJECT(Account, vicinity),
     FLAG(Account, is_unsettled), FLAG(Account, is_adrift), FLAG(Account, is_block),
     FLAG(Account, is_placed), FLAG(Account, is_shadow));
TYPE(Stream, timeline_free, NULL, NUMBER(Timeline, taken_s),
     {"waiting", T_INT, offsetof(Timeline, waiting), READONLY},
     {"level", T_UBYTE, offsetof(Stream, level), READONLY});
TYPE(Interface, interface_free, NULL, OBJECT(Interface, address), OBJECT(Interface, router),
     NUMBER(Interface, replies), NUMBER(Interface, queued));
TYPE(Client, client_free, NULL, OBJECT(Client, slots), OBJECT(Client, waits), NUMBER(Client, lead_s),
     NUMBER(Client, queue_lead_s), FLAG(Client, gone));
TYPE(Scheduler, sched_free, sched_methods, OBJECT(Scheduler, interfaces), OBJECT(Scheduler, gates),
     OBJECT(Scheduler, to_serve), OBJECT(Scheduler, to_review), OBJECT(Scheduler, watched), OBJECT(Scheduler, hops),
     OBJECT(Scheduler, inlets), OBJECT(Scheduler, detour), NUMBER(Scheduler, answering), NUMBER(Scheduler, first_rate),
     NUMBER(Scheduler, scouting), NUMBER(Scheduler, tightness), NUMBER(Scheduler, frail_slot_s),
     NUMBER(Scheduler, hop_spacing_s), NUMBER(Scheduler, memory_s), NUMBER(Scheduler, window_s),
     NUMBER(Scheduler, until));

static PyMethodDef functions[] = {
    {"pack", pack, METH_VARARGS}, {"pack_answers", pack_answers, METH_VARARGS}, {NULL}};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_calendar", NULL, -1, functions};

PyMODINIT_FUNC PyInit__calendar(void) {
    PyObject *module = PyModule_Create(&definition);
    PyTypeObject *types[] = {&AccountType, &StreamType, &InterfaceType, &ClientType, &SchedulerType};
    for (int i = 0; module && i < 5; i++)
        if (PyModule_AddType(module, types[i])) Py_CLEAR(module);
    return module;
}
