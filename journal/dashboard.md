# The dashboard: no library, and a grid that zooms

**Status:** in use. Its problem cards now come from [one list](one-list-of-problems.md).

## No library

It may have no build step and load nothing from elsewhere, so a framework would have to be copied into the repository.
The pages are tables, bars and one chart, and each is redrawn whole from one function. A 20-line element builder does
that. It can only make text nodes from strings, and the content security policy has the browser refuse any other way.
The price is that a redraw drops focus and selection, so it restores the one and waits for the other.

## The grid at 1,000 stores

A million cells can be neither sent nor read. A canvas with a pixel for each link, and a plain list of the busiest links,
were considered and not built: the one has no labels, and the other hides that a whole row is failing. The server groups
stores by site or continent, at the finest level that fits, and a click zooms in. One failing link vanishes in a
continent's total, so the links that fail most are also listed by themselves.

With 10,000 active links and 15 minutes of traffic (900,000 rows), the first summary took 3.2 s on a shared 32-core AMD
EPYC VM. It sorted every link's errors to find the last. Reading only rows with failures, and adding up by bucket before
binning, brought it to 1.6 s. That is still too much to repeat every 4 s, so a view rests ten times as long as it took.
Totals kept by minute and by site would be the next step.

## What the screenshots showed

- A store was down and its column in the grid was a healthy blue. The breaker had stopped its copies after ten failures,
  so there was no failure rate to show. Headings now carry the breaker's state.
- The problem cards were filled by the store's name, twice, and the URL of a probe. They now show the gist.
