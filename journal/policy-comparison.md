# The policy against the baselines, in full

Output of `playhead-bench compare --seeds 3021,3022,3023` at commit 0e2a6fe3. Targets are in parentheses.

The same command ran at 738c54b, 1e8d782 and 5bf4d94. The effect of each change between the commits was not measured with it.

| `deadline` | 738c54b | 1e8d782 |
| --- | --- | --- |
| Better: cold must wait p99 on browse | 0.860 s | 0.809 s |
| Better: highest load with no late segment, 100 workers | 0.96 | 1.06 |
| Better: late segments when workers vanish; under overload | 198; 2087 | 182; 1722 |
| Better: admitted seek p99 with too many arrivals | 1.83 s | 1.21 s |
| Worse: highest load with no late segment, 4 workers | 0.82 | 0.74 |
| Worse: stalled viewers and rebuffer when workers vanish | 27, 0.020% | 39, 0.046% |
| Worse: stalled viewers, those for over 1 s, and rebuffer under overload | 47, 0, 0.011% | 84, 11, 0.073% |
| Worse: others' p99 in a seek storm on scatter, over normal | 0.933 | 1.138 |
| Worse: background share on browse, and longest wait of any title | 2.10%, 159 s | 1.93%, 233 s |

| `deadline` | 1e8d782 | 5bf4d94 |
| --- | --- | --- |
| Better: highest load with no late segment, 4 workers | 0.74 | 0.82 |
| Better: longest wait with slow titles | 2.99 s | 2.60 s |
| Within noise: the storm ratio, which is 1.04 to 1.20 after unrelated changes | 1.138 | 1.038 |
| Worse: cold must wait p99 on browse | 0.809 s | 0.861 s |
| Worse: stalled viewers when workers vanish; under overload | 39; 84 | 55; 107 |

| `deadline` | 5bf4d94 | 0e2a6fe3 |
| --- | --- | --- |
| Better: cold must wait p99 on scatter; admitted seek p99 with too many arrivals | 0.837 s; 1.2 s | 0.780 s; 0.79 s |
| Worse: cold must wait p99 on browse | 0.861 s | 0.938 s |
| Worse: stalled viewers and rebuffer under overload | 107, 0.077% | 189, 0.42% |
| Worse: stalled viewers when workers vanish; late segments with slow titles | 55; 0 | 81; 6 |
| Worse: the storm ratio on scatter | 1.038 | 1.310 |

The output at 0e2a6fe3 is identical with and without its restart of premature look-ahead claims. Which earlier change costs the rebuffering is not known.

## Steady load

| Workload | Load | Late (0) | Rebuffer (under 0.01%) | Cold must wait p99 | Tuned edf | Tuned edf-split | Over tuned edf (0.5) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| browse | 0.859 | 0 of 58197 | **0.0111% (miss)** | 0.938 s | 1.990 s | 0.974 s | 0.471 |
| scatter | 0.857 | 0 of 57343 | **0.0112% (miss)** | 0.780 s | 1.985 s | 0.910 s | 0.393 |
| archive | 0.852 | 0 of 2525233 | 0.0002% | 0.781 s | 1.972 s | 0.918 s | 0.396 |

## Highest load with no late segment

| Workers | Policy | Mean load | Peak load |
| --- | --- | --- | --- |
| 4 | deadline | 0.74 | 0.92 |
| 4 | edf, 6s | 0.60 | 0.75 |
| 4 | fifo, 4s | 0.60 | 0.75 |
| 20 | deadline | 1.03 | 1.13 |
| 20 | edf, 6s | 0.95 | 1.04 |
| 20 | fifo, 4s | 1.03 | 1.13 |
| 100 | deadline | 1.06 | 1.10 |
| 100 | edf, 6s | 1.01 | 1.04 |
| 100 | fifo, 4s | 1.06 | 1.10 |

## Baselines on browse

| Policy, look-ahead | Cold must wait p99 | Cold waits | Late | Rebuffer | deadline's p99 over this |
| --- | --- | --- | --- | --- | --- |
| deadline | 0.938 s | 12644 | 0 | 0.011% | 1.000 |
| fifo | 10.553 s | 10131 | 9628 | 1.072% | 0.089 |
| fifo, 4s | 1.996 s | 50567 | 0 | 0.020% | 0.470 |
| fifo-serial | 6.296 s | 22533 | 8019 | 2.434% | 0.149 |
| fifo-serial, 4s | 5.444 s | 48725 | 6535 | 1.735% | 0.172 |
| edf | 2.016 s | 11701 | 0 | 0.084% | 0.465 |
| edf, 6s | 1.990 s | 14368 | 0 | 0.016% | 0.471 |
| edf-split | 1.033 s | 12697 | 0 | 0.024% | 0.908 |
| edf-split, 8s | 0.974 s | 12854 | 0 | 0.008% | 0.963 |
| jellyfin | 11.258 s | 23749 | 10814 | 3.648% | 0.083 |
| jellyfin, 4s | 7.822 s | 47309 | 7552 | 1.798% | 0.120 |
| go-vod | 6.539 s | 21900 | 6548 | 1.704% | 0.143 |
| go-vod, 4s | 5.822 s | 47984 | 7112 | 1.784% | 0.161 |

## Baselines when 30% of the workers vanish for 30 s

| Policy, look-ahead | Stalled viewers | For over 1 s | Rebuffer | Late | Cold seek wait p50 | p99 | deadline's stalled viewers over this (0.5) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deadline | 81 | 5 | 0.122% | 171 | 0.67 s | 18.67 s | 1.00 |
| fifo | 75 | 44 | 1.225% | 2758 | 9.78 s | 14.62 s | **1.08 (miss)** |
| fifo, 6s | 40 | 4 | 0.061% | 851 | 1.92 s | 4.26 s | **2.02 (miss)** |
| fifo-serial | 335 | 221 | 5.020% | 3401 | 1.36 s | 2.68 s | 0.24 |
| fifo-serial, 12s | 312 | 180 | 3.722% | 2789 | 1.21 s | 2.51 s | 0.26 |
| edf | 37 | 0 | 0.022% | 100 | 0.98 s | 2.01 s | **2.19 (miss)** |
| edf, 20s | 34 | 0 | 0.023% | 97 | 0.98 s | 2.01 s | **2.38 (miss)** |
| edf-split | 243 | 26 | 0.514% | 1971 | 0.64 s | 0.78 s | 0.33 |
| edf-split, 20s | 237 | 27 | 0.500% | 1984 | 0.64 s | 0.78 s | 0.34 |
| jellyfin | 351 | 233 | 6.268% | 4009 | 1.52 s | 14.23 s | 0.23 |
| jellyfin, 12s | 313 | 182 | 3.898% | 2943 | 1.31 s | 11.95 s | 0.26 |
| go-vod | 323 | 179 | 3.464% | 2726 | 1.20 s | 7.29 s | 0.25 |
| go-vod, 4s | 316 | 172 | 3.121% | 2752 | 1.19 s | 6.91 s | 0.26 |

## Baselines under overload

| Policy, look-ahead | Stalled viewers | For over 1 s | Rebuffer | Late | Cold seek wait p50 | p99 | deadline's stalled viewers over this (0.5) |
| --- | --- | --- | --- | --- | --- | --- | --- |
| deadline | 189 | 47 | 0.421% | 1998 | 0.84 s | 65.06 s | 1.00 |
| fifo | 187 | 131 | 2.106% | 6312 | 13.20 s | 23.87 s | **1.01 (miss)** |
| fifo, 40s | 139 | 99 | 2.056% | 6176 | 15.80 s | 29.04 s | **1.36 (miss)** |
| fifo-serial | 818 | 729 | 12.405% | 16925 | 1.83 s | 3.31 s | 0.23 |
| fifo-serial, 40s | 816 | 735 | 12.581% | 17080 | 1.85 s | 3.25 s | 0.23 |
| edf | 870 | 843 | 10.581% | 17026 | 1.01 s | 2.00 s | 0.22 |
| edf, 20s | 869 | 842 | 10.593% | 17048 | 1.01 s | 2.00 s | 0.22 |
| edf-split | 890 | 876 | 17.600% | 17116 | 0.73 s | 1.12 s | 0.21 |
| jellyfin | 833 | 748 | 13.359% | 17644 | 2.00 s | 12.98 s | 0.23 |
| jellyfin, 20s | 820 | 732 | 12.177% | 16605 | 1.89 s | 13.64 s | 0.23 |
| go-vod | 847 | 754 | 11.611% | 17068 | 1.84 s | 11.01 s | 0.22 |
| go-vod, 40s | 837 | 735 | 11.161% | 16295 | 1.81 s | 10.85 s | 0.23 |

## Played share of encode time at saturation

| Load | deadline | must-only | fifo, 4s | deadline over the best (0.95) |
| --- | --- | --- | --- | --- |
| 1.00 | 0.880 | 0.889 | 0.908 | 0.969 |
| 1.45 | 0.877 | 0.903 | 0.966 | **0.908 (miss)** |

## Slow titles and paused workers

| Workload | Disturbance | Load | Late (0) | Cold must wait p99 | Maximum |
| --- | --- | --- | --- | --- | --- |
| browse | 10% slow titles | 0.854 | **6 of 49152 (miss)** | 1.514 s | 4.887 s |
| browse | 5% of the workers paused for 30 s | 0.859 | 0 of 58197 | 0.959 s | 1.926 s |
| scatter | 10% slow titles | 0.851 | 0 of 49554 | 1.606 s | 2.983 s |
| scatter | 5% of the workers paused for 30 s | 0.857 | 0 of 57337 | 0.797 s | 1.724 s |

## More arrivals than the workers can carry

| Workload | Peak load | Rebuffer (under 0.1%) | Played load (0.85) | Admitted seek p99 (3 s) |
| --- | --- | --- | --- | --- |
| linear-arrivals | 1.50 | 0.000% | 0.993 | 0.00 s |
| linear-arrivals | 3.00 | 0.000% | 0.982 | 0.00 s |
| arrivals | 1.50 | 0.068% | 0.894 | 0.79 s |
| arrivals | 2.99 | 0.076% | 0.894 | 0.79 s |

## Seek storm

| Workload | Most attempts at one segment (2) | Others' cold must wait p99, next 10 s | Without the storm | Ratio (1.1) | Others' late segments |
| --- | --- | --- | --- | --- | --- |
| scatter | 1 | 1.130 s | 0.863 s | **1.310 (miss)** | 0 |
| archive | 1 | 0.748 s | 0.746 s | 1.003 | 0 |

## Far demand under overload

| Policy | Busy windows | Late | Must wait p99 | Over must-only (1.05) | Longest recovery (10 s) |
| --- | --- | --- | --- | --- | --- |
| deadline | 79023 | 1998 | 27.46 s | 0.893 | 2.3 s |
| must-only | 0 | 2800 | 30.77 s | 1.000 | 2.8 s |

## One session that floods

| Stated rate | A seek every | Slots used in a saturated cluster (at most the first row's) |
| --- | --- | --- |
| 2 | 25s | 1.17 |
| 1 | 20ms | 0.93 |
| 1 | 500ms | 1.00 |
| 1 | 1.5s | 0.83 |
| 4 | 1.5s | 1.01 |

## Background work

| Workload | Load | Share of slot time (2%) | Longest wait of an admitted title (60 s) | Of any title |
| --- | --- | --- | --- | --- |
| browse | 0.859 | **1.80% (miss)** | 49 s | 201 s |
| scatter | 0.857 | 2.06% | 52 s | 175 s |

## Stock players

| Workload | Load | Player | Cold seek wait p99 | Over demand API (1.1) | Rebuffer (under 0.1%) |
| --- | --- | --- | --- | --- | --- |
| browse | 0.796 | demand API | 0.920 s | 1.000 | 0.047% |
| browse | 0.796 | stock with CMCD | 1.952 s | **2.122 (miss)** | **0.117% (miss)** |
| browse | 0.796 | stock | 1.214 s | **1.320 (miss)** | **1.539% (miss)** |
| scatter | 0.800 | demand API | 0.747 s | 1.000 | 0.007% |
| scatter | 0.800 | stock with CMCD | 1.323 s | **1.772 (miss)** | 0.053% |
| scatter | 0.800 | stock | 0.911 s | **1.220 (miss)** | **1.741% (miss)** |
