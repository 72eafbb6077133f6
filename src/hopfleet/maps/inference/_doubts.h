/* Which of a path's silent hops the round bears out. journal/paths/silent-hops.md has the reasons. */
#include "_layers.h"

/* A path before its silences are judged. */
typedef struct {
    const Pair *p;
    const Cells *cells;
    List expected; /* the sightings of the reference path and its branches */
    List listed;   /* those, and the vantage's other replies that the path shows */
    List disputed; /* as in `Graph` */
    Columns planned; /* at which the reference path is silent; a walk has weighed those distances */
    Columns hiding;  /* at which a router answers on a known branch */
    Columns contested; /* silent ones at which a router answers on an open branch */
} Listing;

static inline Columns from_on(int column) { return ~span(0, column); }

/* The run of silent cells that one is in. */
static Rows run_at(const Cells *cells, int column) {
    Rows run = {column, column};
    while (run.start && cells->at[run.start - 1] == SILENT) run.start--;
    while (run.stop < cells->length && cells->at[run.stop] == SILENT) run.stop++;
    return run;
}

#define SILENCES(column, cells)                                                                    \
    for (int column = 0; column < (cells)->length; column++)                                       \
        if ((cells)->at[column] == SILENT)

/* The columns after the first at which these sightings have the last router. Probes to those may
   have been past the end. */
static Columns past_the_end(const Listing *path, List sightings) {
    const Index *ix = path->p->ix;
    Id last = path->cells->at[path->cells->length - 1], node = last < 0 ? NONE : node_of(ix, last);
    Id last_hop = at(&ix->prefixes_last_hop, path->p->prefix);
    Columns past = 0;
    EACH(met, sightings)
        if (LOW(met) == last_hop || node_of(ix, LOW(met)) == node) past |= from_on(HIGH(met) + 1);
    return past;
}

/* The silences right before one of these sightings that can be reached without them. The builder
   has judged those with which a path starts. */
static Columns rivalled(const Listing *path, List sightings) {
    const Column *least_gap = &path->p->ix->entrances_least_gap;
    Columns found = 0;
    if (!least_gap->length) return 0; /* the first release's maps do not tell */
    EACH(met, sightings) {
        if (!HIGH(met) || path->cells->at[HIGH(met) - 1] != SILENT) continue;
        Rows run = run_at(path->cells, HIGH(met) - 1);
        if (run.start && run.stop == HIGH(met) && at(least_gap, LOW(met)) < count_of(run))
            found |= span(run.start, run.stop);
    }
    return found;
}

/* The columns at which the path expects this address's router. */
static Columns expecting(const Listing *path, Id address) {
    Id router = router_of(path->p->ix, address);
    Columns found = 0;
    EACH(met, path->expected)
        if (router_of(path->p->ix, LOW(met)) == router) found |= just(HIGH(met));
    return found;
}

/* Whether one of the path's routers answered from a distance at which no branch has it. */
static bool is_shifted(const Listing *path, List heard) {
    EACH(met, heard) {
        Columns columns = holds(path->expected, met) ? 0 : expecting(path, LOW(met));
        if (columns && !(columns & just(HIGH(met)))) return true;
    }
    return false;
}

/* The columns at which results toward a prefix may be from a later turn of its loop, and so would
   also fit a path that is one turn too long. They follow the first reply from the last router, or
   one from any router that is nearer than the path has it. */
static Columns in_later_turns(const Listing *path, const Results results[3], Id prefix) {
    Columns found = 0;
    if (prefix == NONE || at(&path->p->ix->prefixes_ending, prefix) != LOOP) return 0;
    for (int n = OWN; n <= BASE; n++) {
        found |= past_the_end(path, results[n].heard);
        EACH(met, results[n].heard) {
            Columns columns = expecting(path, LOW(met));
            if (columns && !(columns & span(0, HIGH(met) + 1))) found |= from_on(HIGH(met));
        }
    }
    return found;
}

/* The columns on which replies bear that the path does not expect. Among them are those at or next
   to a hop where the vantage found only unexpected routers. If a link leads on from one, that way
   may be longer or shorter, and all later columns count too. */
static Columns astray(const Listing *path, List heard) {
    List strays = {0};
    Columns fitting = 0, found = 0;
    EACH(met, heard) {
        bool is_expected = holds(path->expected, met);
        if (!is_expected) push(&strays, met);
        fitting |= just(HIGH(met)) & (is_expected ? from_on(0) : expecting(path, LOW(met)));
    }
    if (!strays.count) return 0;
    EACH(met, strays) {
        int column = HIGH(met), cell = path->cells->at[column];
        if (fitting & just(column) || cell == END || cell == UNKNOWN) continue;
        found |= span(Py_MAX(column - 1, 0), column + 2);
        if (seek(&path->p->ix->links_near, LOW(met)) != NONE) found |= from_on(column);
    }
    return found | past_the_end(path, strays) | rivalled(path, strays);
}

/* Whether flows were seen to go from a node into so many silent hops. A step that a tail has only
   inferred counts if flows toward its base took it. */
static bool leads_in(const Pair *p, Id node, int hops) {
    ROWS(step, steps_from(p, node, true)) {
        Id arc = at(&p->ix->steps_arc, step);
        if (arc == NONE || gap_of(p->ix, arc) < hops) continue;
        if (was_taken(p->ix, p->tree, node, arc) || was_taken(p->ix, p->base, node, arc))
            return true;
    }
    return false;
}

/* Finds the silences that some router right before their run was not seen to lead into. They are
   `grafted` if it is the listed flow's, and in the prefix's own tree rather than its base. */
static void find_bypassed(const Listing *path, Columns *bypassed, Columns *grafted) {
    const Index *ix = path->p->ix;
    SILENCES(column, path->cells) {
        int start = run_at(path->cells, column).start;
        EACH(met, path->listed) {
            if (HIGH(met) != start - 1) continue;
            Id node = node_of(ix, LOW(met));
            if (leads_in(path->p, node, column - start + 1)) continue;
            *bypassed |= just(column);
            if (LOW(met) == path->cells->at[start - 1] && has(&ix->steps_key, path->p->tree, node))
                *grafted |= just(column);
        }
    }
}

/* The columns after the first router whose way on the tree's flows dispute. */
static Columns disputed(const Listing *path) {
    Columns found = 0;
    EACH(node, path->disputed) {
        Columns after = 0;
        EACH(met, path->expected)
            if (node_of(path->p->ix, LOW(met)) == node) after |= from_on(HIGH(met) + 1);
        found |= after ? after : from_on(0);
    }
    return found;
}

/* The columns at which the path has a router, and the pair's flows may have ended. */
static Columns unheard(const Listing *path) {
    Columns found = 0;
    ROWS(row, results_of(&path->p->ix->dead_ends_key, path->p->vantage, path->p->own)) {
        int column = hop_of(at(&path->p->ix->dead_ends_key, row)) - 1;
        if (path->cells->at[column] >= 0) found |= just(column);
    }
    return found;
}

/* The silences whose distance is borne out, as the listed flow's router right before them or a later
   one has answered at its hop. */
static Columns spanned(const Listing *path, List heard) {
    const Index *ix = path->p->ix;
    Columns found = 0;
    EACH(met, heard) {
        Id cell = path->cells->at[HIGH(met)];
        if (cell >= 0 && node_of(ix, cell) == node_of(ix, LOW(met)))
            found |= span(0, run_at(path->cells, HIGH(met) + 1).stop);
    }
    return found;
}

/* The silences that may have been an outage's. */
static Columns unsettled(const Index *ix, const Cells *cells) {
    Columns found = 0;
    SILENCES(column, cells) {
        Rows run = run_at(cells, column);
        Id far = cells->at[run.stop];
        if (far >= 0 && has(&ix->unsettled_gaps_key, far, count_of(run))) found |= just(column);
    }
    return found;
}

typedef struct {
    Columns met, placed, doubted;
} Silences;

/* A silence stands where the vantage's results place one. Elsewhere it must be as right as the hop
   before it or the hop after, and none of those results may speak against the path. If a known branch
   answers there, they must bear out the listed flow's length. */
static Silences judge_silences(const Listing *path, const Results results[3]) {
    const Results *own = &results[OWN], *tree = &results[TREE], *base = &results[BASE];
    Columns silent = 0, dead = 0, missed = 0, answered = 0, bypassed = 0, grafted = 0;
    Columns inner = ~(past_the_end(path, path->listed) >> 1); /* elsewhere a flow may have ended */
    List fitting = {0};
    SILENCES(column, path->cells) {
        silent |= just(column);
        if (is_dead_end(path->p, column)) dead |= just(column);
        if (met_silence(path->p, column)) missed |= just(column);
    }
    if (has_branches(path->p->ix)) find_bypassed(path, &bypassed, &grafted);
    EACH(met, tree->heard) answered |= just(HIGH(met));
    EACH(met, own->heard) {
        answered |= just(HIGH(met));
        /* Any reply fits a path with an unknown part. */
        if (is_complete(path->cells) && holds(path->expected, met)) push(&fitting, met);
    }

    /* A prefix may be in the wrong tree, and a tail on the wrong base. So results count only as far
       as nearer ones fit the path. */
    Columns first = ~in_later_turns(path, results, path->p->own);
    /* The pair's unanswered probe would seem to prove a silence, though its flow may have ended.
       Its tree vouches for one only if no listed router went unheard too, and its base never. */
    Columns unreached = from_on(run_at(path->cells, furthest_hop(own->heard)).stop);
    Columns against = astray(path, own->heard);
    /* Its flows take a way of another length than any that is listed. */
    if (!is_complete(path->cells) && is_shifted(path, own->heard)) against = from_on(0);
    Columns sure = first & (own->placed | (likely_silences(own, fitting) & inner));
    /* A pair may have left its tree's steps since an earlier reply. */
    if (sure & against) sure &= ~against | own->shown | silences_next(path->p, own->heard);
    against |= own->avoided & ~spanned(path, own->heard);
    if (dead && (path->p->tree == path->p->own || unheard(path) & unreached))
        against |= dead & unreached;
    sure &= ~(dead & unreached);
    Columns placed = silent & sure & first & own->shown; /* the rest are as right as its tree */
    /* Such a branch may be the way of the members, if their tree's prefix is of another class. */
    Columns contested = path->contested & ~sure & from_on(1);
    Columns later = in_later_turns(path, results, path->p->tree);
    sure |= (tree->placed | (tree->missed & inner)) & ~(against | later);
    against |= astray(path, tree->heard) | answered | (dead & unreached);
    later = in_later_turns(path, results, path->p->base);
    sure |= (base->placed | (base->missed & inner)) & ~(against | grafted | later);

    Columns doubted = silent & ~sure & from_on(1); /* the builder has judged the gateway */
    /* A flow may have ended there, unless the pair has met a later router just where expected. */
    dead &= from_on(run_at(path->cells, furthest_hop(fitting)).stop);
    Columns hiding = doubted & path->hiding;
    for (int n = OWN; n <= BASE && hiding; n++) hiding &= ~spanned(path, results[n].heard);
    if (doubted && !is_shifted(path, tree->heard) && !is_shifted(path, base->heard))
        doubted &= against | disputed(path) | dead | ~path->planned | hiding |
                   (bypassed & rivalled(path, path->listed));
    return (Silences){missed & first, placed, doubted | contested};
}
