# Taking over slow parts, and the first seconds of a cluster

## The problem

A split segment is ready when its slowest part is. On shared machines, one part in ten takes 1.3 times the median of its siblings, and one in a hundred
1.9 times. In half of the 22 longest waits of a run, the worker of the *previous* part had been finished for 0.3 to 1 s, with a decoder that stood at the
straggler's first frame. A hedge or a duplicate decodes the whole pre-roll again.

## Options

Simulated with `--hardware resident`: four `scatter` and four `browse` traces at 0.89 on 100 workers, with one or two draws of the machines. The figure is
the mean p99 in seconds, and differences under 0.04 s are noise.

| Option | p99 |
|---|---|
| Before: any long part may get one duplicate | 2.43 to 2.46 |
| No duplicates | 2.59 |
| Choose the parts and up to four copies of each together, with (parts / copies)^k for the slowest | 2.47 to 2.56 |
| The same with a steeper wait penalty | 2.41 |
| The same with takeovers | 2.33 to 2.35 |
| Takeovers, and one duplicate of any long part | 2.37 |
| Takeovers, one duplicate of the first part only, the earlier penalty | 2.36 |
| **The same, with the value of a second rising with the fifth power of the wait, and no double weight for a seek's first segment** | 2.28 |

- **Takeover.** A claim lists the parts after its own. Its worker continues with them until the scheduler has them from someone. On steady machines the parts
  end together, and nothing is wasted. The resident encoder opens x264 anew for each part, because its look-ahead would otherwise delay the worker's own part.
- Wrong guess: that four copies of a whole 360p segment beat four parts, since pre-roll is most of the work. They do for that segment, but the CPU time
  lengthens the others. Copies of whole segments gained nothing either.
- The steeper penalty costs 0.08 s of the median seek.

## Estimates

A regression over the stage logs of three runs, with the deviation of log(time / estimate):

| Model | All jobs | Pre-roll over 5 s |
|---|---|---|
| Pre-roll from the size of the segment itself | 0.32 | 0.31 |
| From the sizes of the segments that it decodes | 0.29 | 0.25 |
| Also, frames from the mean of the segment's and the title's size | 0.28 | 0.24 |

Knowing each segment's true cost would leave 0.25, and each machine's too, 0.22. Jobs at twice their estimate had 65% of their core, against 80% for the others,
so most of the spread is the host's other tenants. The logs hide the losers of duplicates and takeovers, which makes long pre-rolls look cheap:
the constants are 15% above the fit.

## The first seconds

60 plays arrive in 5 s. In simulation, no policy removes their late waits: about 6 a run became 5.

| Change | Late waits of a start, mean of 64 |
|---|---|
| None | 6.0 |
| No margin of 30% for untimed titles (**deleted**) | 5.1 |
| A margin before a second must segment joins a run (**kept**) | 4.8 to 5.1 |
| A floor of 0.1 under the spare ratio | 7.0 |
| Ignoring the backlog, or the lag of look-ahead work | 6.0 to 6.1 |
| A flatter price of CPU time | 5.1 to 6.2 |

The margin for runs stays because of real machines. There, three of five late waits were second segments of runs on a title that cost twice its estimate.
The simulator's titles differ less.

On machines, jobs that started before the first encode had been timed took 1.25 times their estimate, against 0.88 later. The first estimate is now 1.3 s
instead of 1 s. It fades over eight samples, because
the first part to finish, of slides, had made footage look three times too cheap. A worker spends 9% of its first 3 s in its own process, mostly on source reads and garbage collection.

Two more changes, simulated on other traces. Counting only 1/1.6 of the time before a segment enters the must window gave 2.38 s against 2.43 s. The margin
for runs first doubled the whole remaining time, and so cut every look-ahead run that was slightly behind. Doubling only the wait gave 2.32 s.
