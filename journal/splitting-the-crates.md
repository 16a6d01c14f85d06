# Splitting the two big crates

## The problem

`weir-core` has 30,000 lines and `weir-node` 11,000. A newcomer cannot see which part is the wire's types, which decides, and which schedules, and a change to one shard rule rebuilds all of it.
Moving files cannot go on beside the redesigns, so a script, `scripts/split-crates` in 7a91932b, did the moves in one commit, which deleted it.

## What goes where

| Crate | Holds | Lines after the move |
|---|---|---|
| `weir-proto` | Ids, entries, requests, messages and their encoding | 8,700 |
| `weir-catalog` | The shards and the root group, their leaders' duties, and a node's client and views | 19,000 |
| `weir-core` | Raft, groups, routes and the standby. It exports the other two, so no user of it changes | 6,500 |
| `weir-archive` | The order of saving, and all that touches a `save_to` folder | 1,700 |

## Where this leaves the first plan

- **Views and leaders' duties were to stay in the core.** The duties read the shard's private fields, and call the views and the client. Keeping them apart would have made every field of `Shard` public, so all three go with the catalog.
- **All of saving was to leave the node.** The saver's rounds are methods of `Node`, and the node starts them, so moving them needs a new trait and is no longer only a move. They stay.
- Requests name types that stood beside the shard's code, such as `SavingOp`. The script finds those by what `weir-proto` imports, and moves them with their methods to `shard_types`.

The test of encodings shows that no message or stored type has changed.
