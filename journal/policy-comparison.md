# The policy against the baselines, in full

Output of `playhead-bench compare --seeds 3021,3022,3023` at commit 738c54b. Targets are in parentheses.

## Steady load

| Workload | Load | Late (0) | Rebuffer (under 0.01%) | Cold must wait p99 | Tuned edf | Tuned edf-split | Over tuned edf (0.5) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| browse | 0.859 | 0 of 58267 | **0.0148% (miss)** | 0.860 s | 1.990 s | 0.974 s | 0.432 |
| scatter | 0.857 | 0 of 57372 | **0.0122% (miss)** | 0.854 s | 1.985 s | 0.910 s | 0.430 |
| archive | 0.852 | 0 of 2525308 | 0.0002% | 0.834 s | 1.972 s | 0.918 s | 0.423 |

## Highest load with no late segment

| Workers | Policy | Mean load | Peak load |
| --- | --- | --- | --- |
| 4 | deadline | 0.82 | 1.01 |
| 4 | edf, 6s | 0.60 | 0.75 |
| 4 | fifo, 4s | 0.60 | 0.75 |
| 20 | deadline | 0.95 | 1.04 |
| 20 | edf, 6s | 0.95 | 1.04 |
| 20 | fifo, 4s | 1.03 | 1.13 |
| 100 | deadline | 0.96 | 1.00 |
| 100 | edf, 6s | 1.01 | 1.04 |
| 100 | fifo, 4s | 1.06 | 1.10 |

## Baselines on browse

| Policy, look-ahead | Cold must wait p99 | Cold waits | Late | Rebuffer | deadline's p99 over this |
| --- | --- | --- | --- | --- | --- |
| deadline | 0.860 s | 12952 | 0 | 0.015% | 1.000 |
| fifo | 10.553 s | 10131 | 9628 | 1.072% | 0.081 |
| fifo, 4s | 1.996 s | 50567 | 0 | 0.020% | 0.431 |
| fifo-serial | 6.296 s | 22533 | 8019 | 2.434% | 0.137 |
| fifo-serial, 4s | 5.444 s | 48725 | 6535 | 1.735% | 0.158 |
| edf | 2.016 s | 11701 | 0 | 0.084% | 0.426 |
| edf, 6s | 1.990 s | 14368 | 0 | 0.016% | 0.432 |
| edf-split | 1.033 s | 12697 | 0 | 0.024% | 0.832 |
| edf-split, 8s | 0.974 s | 12854 | 0 | 0.008% | 0.883 |
| jellyfin | 11.258 s | 23749 | 10814 | 3.648% | 0.076 |
| jellyfin, 4s | 7.822 s | 47309 | 7552 | 1.798% | 0.110 |
| go-vod | 6.539 s | 21900 | 6548 | 1.704% | 0.131 |
| go-vod, 4s | 5.822 s | 47984 | 7112 | 1.784% | 0.148 |

## Baselines when 30% of the workers vanish for 30 s

| Policy, look-ahead | Stalled viewers | For over 1 s | Rebuffer | Late | Cold seek wait p50 | p99 | deadline's stalled viewers over this (0.5) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deadline | 27 | 1 | 0.020% | 198 | 0.70 s | 22.85 s | 1.00 |
| fifo | 75 | 44 | 1.225% | 2758 | 9.78 s | 14.62 s | 0.36 |
| fifo, 6s | 40 | 4 | 0.061% | 851 | 1.92 s | 4.26 s | **0.68 (miss)** |
| fifo-serial | 335 | 221 | 5.020% | 3401 | 1.36 s | 2.68 s | 0.08 |
| fifo-serial, 12s | 312 | 180 | 3.722% | 2789 | 1.21 s | 2.51 s | 0.09 |
| edf | 37 | 0 | 0.022% | 100 | 0.98 s | 2.01 s | **0.73 (miss)** |
| edf, 20s | 34 | 0 | 0.023% | 97 | 0.98 s | 2.01 s | **0.79 (miss)** |
| edf-split | 243 | 26 | 0.514% | 1971 | 0.64 s | 0.78 s | 0.11 |
| edf-split, 20s | 237 | 27 | 0.500% | 1984 | 0.64 s | 0.78 s | 0.11 |
| jellyfin | 351 | 233 | 6.268% | 4009 | 1.52 s | 14.23 s | 0.08 |
| jellyfin, 12s | 313 | 182 | 3.898% | 2943 | 1.31 s | 11.95 s | 0.09 |
| go-vod | 323 | 179 | 3.464% | 2726 | 1.20 s | 7.29 s | 0.08 |
| go-vod, 4s | 316 | 172 | 3.121% | 2752 | 1.19 s | 6.91 s | 0.09 |

## Baselines under overload

| Policy, look-ahead | Stalled viewers | For over 1 s | Rebuffer | Late | Cold seek wait p50 | p99 | deadline's stalled viewers over this (0.5) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deadline | 47 | 0 | 0.011% | 2087 | 0.73 s | 64.26 s | 1.00 |
| fifo | 187 | 131 | 2.106% | 6312 | 13.20 s | 23.87 s | 0.25 |
| fifo, 40s | 139 | 99 | 2.056% | 6176 | 15.80 s | 29.04 s | 0.34 |
| fifo-serial | 818 | 729 | 12.405% | 16925 | 1.83 s | 3.31 s | 0.06 |
| fifo-serial, 40s | 816 | 735 | 12.581% | 17080 | 1.85 s | 3.25 s | 0.06 |
| edf | 870 | 843 | 10.581% | 17026 | 1.01 s | 2.00 s | 0.05 |
| edf, 20s | 869 | 842 | 10.593% | 17048 | 1.01 s | 2.00 s | 0.05 |
| edf-split | 890 | 876 | 17.600% | 17116 | 0.73 s | 1.12 s | 0.05 |
| jellyfin | 833 | 748 | 13.359% | 17644 | 2.00 s | 12.98 s | 0.06 |
| jellyfin, 20s | 820 | 732 | 12.177% | 16605 | 1.89 s | 13.64 s | 0.06 |
| go-vod | 847 | 754 | 11.611% | 17068 | 1.84 s | 11.01 s | 0.06 |
| go-vod, 40s | 837 | 735 | 11.161% | 16295 | 1.81 s | 10.85 s | 0.06 |

## Played share of encode time at saturation

| Load | deadline | must-only | fifo, 4s | deadline over the best (0.95) |
| --- | --- | --- | --- | --- |
| 1.00 | 0.876 | 0.879 | 0.908 | 0.964 |
| 1.45 | 0.880 | 0.887 | 0.966 | **0.911 (miss)** |

## Slow titles and paused workers

| Workload | Disturbance | Load | Late (0) | Cold must wait p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| browse | 10% slow titles | 0.854 | 0 of 49273 | 1.247 s | 2.848 s |
| browse | 5% of the workers paused for 30 s | 0.859 | 0 of 58260 | 0.860 s | 1.826 s |
| scatter | 10% slow titles | 0.851 | 0 of 49572 | 1.267 s | 1.794 s |
| scatter | 5% of the workers paused for 30 s | 0.857 | 0 of 57366 | 0.856 s | 1.664 s |

## More arrivals than the workers can carry

| Workload | Peak load | Rebuffer (under 0.1%) | Played share of slot time (0.85) | Admitted seek p99 (3 s) |
| --- | --- | --- | --- | --- |
| linear-arrivals | 1.50 | 0.000% | 0.911 | 0.00 s |
| linear-arrivals | 3.00 | 0.000% | 0.932 | 0.00 s |
| arrivals | 1.50 | 0.011% | **0.839 (miss)** | 1.77 s |
| arrivals | 2.99 | 0.008% | 0.857 | 1.83 s |

## Seek storm

| Workload | Most attempts at one segment (2) | Others' cold must wait p99, next 10 s | Without the storm | Ratio (1.1) | Others' late segments |
| --- | --- | --- | --- | --- | --- |
| scatter | 2 | 0.790 s | 0.846 s | 0.933 | 0 |
| archive | 2 | 0.830 s | 0.808 s | 1.027 | 0 |

## Far demand under overload

| Policy | Busy windows | Late | Must wait p99 | Over must-only (1.05) | Longest recovery (10 s) |
| --- | --- | --- | --- | --- | --- |
| deadline | 80565 | 2087 | 31.96 s | 1.007 | 2.3 s |
| must-only | 0 | 2049 | 31.74 s | 1.000 | 0.6 s |

## One session that floods

| Stated rate | A seek every | Slots used in a saturated cluster (at most the first row's) |
| --- | --- | --- |
| 2 | 25s | 1.19 |
| 1 | 20ms | 1.02 |
| 1 | 500ms | 1.04 |
| 1 | 1.5s | 0.82 |
| 4 | 1.5s | 0.97 |

## Background work

| Workload | Load | Share of slot time (2%) | Longest wait of an admitted title (60 s) | Of any title |
| --- | --- | --- | --- | --- |
| browse | 0.859 | 2.10% | 51 s | 159 s |
| scatter | 0.857 | 2.11% | 50 s | 139 s |

## Stock players

| Workload | Load | Player | Cold seek wait p99 | Over demand API (1.1) | Rebuffer (under 0.1%) |
| --- | --- | --- | --- | --- | --- |
| browse | 0.796 | demand API | 0.846 s | 1.000 | 0.038% |
| browse | 0.796 | stock with CMCD | 0.901 s | 1.065 | 0.054% |
| browse | 0.796 | stock | 1.094 s | **1.292 (miss)** | **1.629% (miss)** |
| scatter | 0.800 | demand API | 0.843 s | 1.000 | 0.005% |
| scatter | 0.800 | stock with CMCD | 0.849 s | 1.007 | 0.012% |
| scatter | 0.800 | stock | 0.862 s | 1.023 | **1.639% (miss)** |
