# Where tasks stand

The aim was to make a task's life one state machine that is cheap, is simulated, and frees only on evidence. The design is there, and the costs miss their goals.
[What an attempt costs](what-an-attempt-costs.md#timed-with-each-leaders-share) has the measurements and their method.

## The figures

"Before" is 0.11.0. "Timed" is the median of three runs of `bench/attempts/attempts.py` on fb1aa01c with the fixes for power cuts, alone on its machine, before the fork was removed. "Final" is the same on f48554ae, on [an idle virtual machine with 32 cores](timing-the-release-0.12.0.md#tasks-and-bursts), with 3,200 tasks for the rates.
The two were not run in turn, and their ranges overlap, so removing the fork shows no gain here. Tasks with an output have a median that is 15% worse. The worst figure of each cell is from a run in which the machine was short of its host's processors.
The earlier figures came from another, busier machine, and from programs that also made and checked a pattern in every byte. So only the counts compare exactly.

| On eight cores and five nodes, unless said | Before | Timed | Final | Limit | Goal |
|---|---|---|---|---|---|
| 1,600 chunks under `weir work`: ms from the last close to the firing | 1,000 to 1,300 | 870 (789 to 969) | 838 (822 to 900) | 65 | 250, missed |
| Its CPU time for a chunk, ms | 28 | 15.1 (13.7 to 17.1) | 14.6 (14.0 to 14.8) | 3 | 7, missed |
| The same two under `weir run` | 500 to 630; 10 | 399; 7.7 | 438 (388 to 539); 8.2 (7.8 to 9.4) | | |
| Catalog requests for a chunk; changes in the root group | 16.4; 6 | 9.6; 3.1 | | 5 | |
| Round trips from the last close to the listing, by the code | 17 | 10 | | 5 | 8, missed |
| Tasks a second: `true` | 540 | 1,455 (1,427 to 1,538) | 1,471 (1,051 to 1,573) | 4,800 | 3,000, missed |
| With one output | 340 | 764 (618 to 782) | 649 (448 to 724) | 3,000 | 1,800, missed |
| 500 machines with a task for each chunk: from the last close to the listing | 0.8 to 4.0 s | [0.26 to 1.09 s](full-size-workers.md) with small chunks, where `weir run` takes 0.39; 0.65 to 3.3 s with large ones. A scan a second does not keep up | | | 0.1 s more than under `weir run` |

## What stands in the way

| Miss | The measurement | What would remove it |
|---|---|---|
| Tasks a second | The cores are 83 to 91% busy, and the root leader's thread under half. With 32 cores and 16 nodes, the same root group logs 4,033 a second at 62%. Of the 4.9 ms that `true` takes, 2.4 are outside the servers, and 1.6 are five voters on the same cores | 3,000 a second allows 2.7 ms. Without the fork, the runner and the program still take 1.8, so all the servers together would have to fit in 0.9 |
| CPU time for a chunk | Under `weir run`, with no task for each chunk, it is already 7.7 ms, which is over the goal. Of the 7.4 that attempts add, 2.7 are outside the servers, 2.2 in the catalog and its log, and 1.4 in the runtime | First a cheaper stream, as [for the burst](where-a-burst-waits.md). No function of weir's has over 1.5% of the profile, so no small change will do |
| The firing | `weir run` takes 399 ms, which is over the goal too. On 32 cores and 16 nodes, with 500 workers, it is 321 ms, and a shard's leader is busier than the root's | The same |
| Round trips | Two are the success in the root group, which comes before the output's commit. Two are the imager's slot | A lone part now starts without waiting for its slot. For a whole directory, the worker would have to hand slots out itself |
| 500 machines, a scan a second | One machine cannot keep up: it needs 30 cores. With 500 workers at about that pace, the root leader's thread was 45 to 55% busy, and the busiest shard leader's 54 to 60% | [On 500 machines](full-size-workers.md) the root's leader is the obstacle: it had one core and no idle time, and passed about 700 attempts a second. That takes sharded queues, or a leader that is chosen by its cores |

## The five parts

| Part | Where it stands |
|---|---|
| A fence needs no answer from the old node | Built. After 250 ms of silence, a repeat has every shard refuse the earlier attempt, and fail its files (`retries fencing`). An attempt that holds a lock still needs its node's answer or retirement |
| One state machine | [Built](a-tasks-life.md): `weir_tasks::Life` orders the duties, for the server and the simulator. The simulator has stand-ins for the mount's work in each duty, so it cannot find bugs in those |
| Freeing only on evidence | [Built](freeing-on-evidence.md), and rules that could never free are refused. [Clean retries](bugs/clean-retry-doubles-rows-of-a-half-committed-task.md) end as attempts do, unless a file cannot be sealed. [A power cut](bugs/power-cut-after-a-freeing-takes-both.md) leaves an input or its output, within `--spill`, whichever reader frees it |
| Attempts off the root group | **Not built:** sharded queues, a start that is logged with its claim, one round for a node's new matches, and commands that the worker starts itself. [The reasons](what-an-attempt-costs.md#what-was-not-built) now have the measurements above. Built: a first attempt asks no shard what it has left, runners are used again, and a new scout goes newest first |
| Ranks are one task | [Built](ranks-as-one-task.md), and tested with `mpirun` and `srun`. A task whose own file [cannot commit with theirs](bugs/head-commits-before-its-ranks.md) now fails |

## Five freeing bugs put back

`crates/weir-sim/plant-bugs lives:` on 27193e49, with 500 seeds for each. The simulator finds all five.

| Bug | Seeds that find it |
|---|---|
| [A success outlived its output](bugs/succeeded-task-loses-its-file.md) | 499 |
| [A finished match ran again](bugs/finished-match-runs-again-on-freed-input.md) | 500 |
| [Sealed outputs failed after a freeing](bugs/down-frees-inputs-of-sealed-outputs.md) | 237, most of them only as a hang |
| [A failed repeat still freed](bugs/failed-repeat-still-frees-its-input.md), in either half of its fix | 181 and 11 |
| [An older attempt overwrote its repeat](bugs/older-attempt-overwrites-its-repeat.md) | 65 |

The simulator does not model what goes to disk before a freeing. Only tests on real servers cover that (`keeping power`).

## Losses that are left

| Bug | What is left | Why |
|---|---|---|
| [A power cut after a freeing](bugs/power-cut-after-a-freeing-takes-both.md) | No room in `--spill`, which a night that has filled its disks can meet. A flag whose task never opened the input | Holding the input back would stall a full cluster |
| [A side file frees an input](bugs/side-file-frees-the-input-of-a-lost-result.md) | A result that leaves a task by its standard output, for a file with no rule or one that is not open yet | Its calls are those of a log. To keep the inputs would stop all freeing under a job's log or a scheduler's pipe. An attempt's own redirections commit with it |
| [A repeat destroys outputs](bugs/retry-of-a-lost-task-destroys-outputs-of-freed-inputs.md) | It opens one rewritten input, fills its node, and then misses another | Nothing lists a task's inputs. An attempt keeps its match's outputs whatever room it needs |
| [A new flag](bugs/finished-match-runs-again-on-freed-input.md), [a mended flag](bugs/accepted-flag-reruns-its-match-and-wipes-the-output.md) and [a moved ticket](bugs/moved-ticket-frees-a-failed-attempts-input.md) | As before | No safe fix was found. Each needs a flag that stands for other files |
| [A clean retry appends twice](bugs/clean-retry-doubles-rows-of-a-half-committed-task.md) | A task with a file that cannot be sealed, or over 8,192 | To refuse it would break pipelines that work |
