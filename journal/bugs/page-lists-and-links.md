# The page's lists said "None" beside matches, and a link lost part of the view

## Who found it

An independent tester of the web page, a model.

## How it showed

Next, pressed while a filter loaded, gave an empty page. The filter `blocked` found nothing. Open folds, tabs
and pages were not in the URL, and Back after a new round changed an entry's map. Slow filters used up the
browser's connections.

## Cause

The old pager stayed while a new answer loaded, and overtaken requests were left running. The URL held only
the questions.

## Fix

A list is emptied while it loads, and its overtaken request is aborted. A reason filters the unfinished
targets. Folds, tabs, filters and pages are in the URL. An entry that Back returns to keeps its map. A target
that the map lacks still has its history, and an error that is not JSON shows its status.

## Test

`tests/api/test_page_holds_one_map.py`: the tests of a slow filter, of a link, and of Back.

## Cost

None.
