# A last hop with several faces

## Who found it

A developer of the census, a model, who ran an existing test's network on other seeds.

## How it showed

Router `c` answers each vantage from its interface on the way back. It is the last hop of 20
prefixes and is passed on the way to 20 more. On 3 of 24 seeds, only 39 to 53% of paths were right:
at `c` they listed another vantage's face. With 30 prefixes at `c` and 2 beyond, 10 of 12 seeds had
under 2% right. No link or last hop was false.

## Cause

The builder takes addresses for faces of one router if they lead on alike, or if nothing follows any
of them. On the bad seeds only some faces had a link onward. The step that was to measure those links
ran once for a tail, for the faces known by then, and only where the base passed the router.

A second cause showed on 1 seed of 24 of another shape. The builder compared an address with only four others
that lead to the same identity, and those could all lie behind other routers.

A last hop beyond which nothing lies had no right path if four vantages each saw another face: the builder wanted more viewers.

## Fix

That step is deleted. Every router that a tree passes is now passed by 24 vantages, or all that come by, so each
face gets its link onward whichever tree comes first. The builder compares only addresses behind one router.
It takes last hops for faces if each viewer has had 12 replies and none from the other. A small fleet sends those flows.

## Test

`tests/planner/test_faces.py`. Four shapes on 24 seeds each now have no wrong path.

## Cost

Up to 4% more probes on those shapes.
