//! The JSON schema that editors use to complete and check a pipeline file.

use serde_json::{Value, json};

use crate::Pipeline;

impl Pipeline {
    /// The JSON schema (draft 7) of the TOML format.
    pub fn json_schema() -> String {
        let step = table(
            &[],
            json!({
                "tasks": count("The step succeeds when this many tasks have exited 0."),
                "attempts": count("How often `weir work` tries each match. The default is 3."),
                "time_limit": time("The longest that a task may run, not counting its waits in weir"),
                "speculate": {
                    "description": "`weir work` may run a slow attempt again elsewhere, if `retry` is \"clean\".",
                    "type": "boolean",
                    "default": true,
                },
                "raw_closes": {
                    "description": "Its programs may close or replace descriptors by raw system calls. If not, small calls beside threads are much faster.",
                    "type": "boolean",
                    "default": true,
                },
                "handles_errors": {
                    "description": "A task that meets a failed input may still succeed.",
                    "type": "boolean",
                    "default": false,
                },
                "sink": {
                    "description": "Its results go outside the mount, so its success alone frees what it has read.",
                    "type": "boolean",
                    "default": false,
                },
                "interrupts": {
                    "description": "More signals that may end its waits, such as \"ALRM\".",
                    "type": ["array", "string"],
                    "items": { "type": "string" },
                },
                "retry": {
                    "description": "What a task finds of the files that its earlier attempts failed.",
                    "default": "as-is",
                    "oneOf": [
                        word("as-is", "They give an error until they are removed or replaced."),
                        word("clean", "They are restored before it starts. Needs --task."),
                    ],
                },
            }),
        );
        let mut schema = table(
            &[],
            json!({
                "steps": {
                    "description": "Steps by name. A step needs an entry only to set these keys.",
                    "type": "object",
                    "additionalProperties": step,
                },
                "files": rules("Rules for files. The first that matches wins.", file_rule()),
                "directories": rules("Rules for directories. The first that matches wins.", dir_rule()),
            }),
        );
        schema["$schema"] = json!("http://json-schema.org/draft-07/schema#");
        schema["title"] = json!("weir pipeline file");
        schema.sort_all_objects();
        format!("{schema:#}\n")
    }
}

fn file_rule() -> Value {
    let mut keys = shared_keys();
    keys["commit"] = json!({
        "description": "When the file is complete.",
        "default": "exit",
        "oneOf": [
            word("close", "When the last descriptor open for writing is closed."),
            word("exit", "When the writing task exits 0."),
            table(&["closes"], json!({ "closes": count("After this many closes.") })),
            table(&["bytes"], json!({ "bytes": {
                "description": "When exactly this much is written, such as 4096 or \"150 MB\".",
                "type": ["integer", "string"],
                "minimum": 1,
            }})),
            after(),
        ],
    });
    keys["poll"] = json!({
        "description": "The steps whose stat gets the size so far, or true for all readers.",
        "type": ["boolean", "array", "string"],
        "items": { "type": "string" },
        "default": false,
    });
    keys["read_only"] = json!({
        "description": "Its readers cannot change these files, and map large ones from shared memory.",
        "type": "boolean",
        "default": false,
    });
    keys["diagnostic"] = json!({
        "description": "A log: once failed, all but its listed readers can read it, and nothing depends on it.",
        "type": "boolean",
        "default": false,
    });
    keys["short_reads"] = json!({
        "description": "A streaming read returns what has arrived, not its full count.",
        "type": "boolean",
        "default": false,
    });
    keys["keep"] = json!({
        "description": "When the committed file is freed.",
        "default": "until-deleted",
        "oneOf": [
            word("until-deleted", "When something deletes it."),
            word("until-read", "When a task of each reading step has read it all and succeeded, with a result unless its step is a sink."),
            table(&["until"], json!({
                "until": text("When this file is committed by a task that opened it. {1} is the path's first wildcard."),
                "any_version": {
                    "description": "That commit frees whatever has the name, opened or not.",
                    "type": "boolean",
                    "default": false,
                },
            })),
        ],
    });
    keys["copies"] = json!({
        "description": "On how many nodes each file is kept. With 3, which needs five nodes, \
            it outlasts any two at once.",
        "enum": [2, 3],
        "default": 2,
    });
    keys["save_to"] = text("A directory on ordinary storage that gets a copy once committed.");
    keys["separate"] = json!({
        "description": "The files in a folder that the rule matches each stand alone. \
            Without this, or a directory rule with `store`, no such folder can be made.",
        "type": "boolean",
        "default": false,
    });
    table(&["path"], keys)
}

fn dir_rule() -> Value {
    let mut keys = shared_keys();
    keys["commit"] = json!({
        "description": "When the directory is complete.",
        "oneOf": [
            word("exit", "When the writer step has succeeded."),
            word("maker", "For a store: when the writer step's task that made it succeeds."),
            table(&["files", "matching"], json!({
                "files": count("When this many matching files are committed."),
                "matching": text("The names that count or, after a !, those that do not."),
            })),
            after(),
        ],
    });
    keys["at_least"] = json!({
        "description": "It may fire with this many of its files, or this share, such as \"95%\". Needs a deadline.",
        "type": ["integer", "string"],
        "minimum": 1,
    });
    keys["deadline"] = json!({
        "description": "How long the other files may take once at_least have committed: seconds, or a time such as \"30s\".",
        "type": ["number", "string"],
        "exclusiveMinimum": 0,
    });
    keys["store"] = json!({
        "description": "The whole tree is one file, such as a MeasurementSet or a zarr array. \
            Only then may the rule have keep, copies and save_to.",
        "type": "boolean",
        "default": false,
    });
    let of_files = file_rule();
    for key in crate::read_toml::STORE_KEYS {
        keys[key] = of_files["properties"][key].clone();
    }
    table(&["path", "commit"], keys)
}

fn shared_keys() -> Value {
    json!({
        "path": text("Relative to the mount. * stays inside one name, ** crosses directories."),
        "writer": text("The step that writes here."),
        "readers": {
            "description": "The steps that wait for what is written here.",
            "type": ["array", "string"],
            "items": { "type": "string" },
        },
        "stream": {
            "description": "Whether readers start before the commit: true, false, or some of them.",
            "type": ["boolean", "array", "string"],
            "items": { "type": "string" },
            "default": false,
        },
        "await_folders": {
            "description": "A reader's look at a missing name waits if it could be a folder of these inputs.",
            "type": "boolean",
            "default": true,
        },
        "wait_limit": time("The longest that any wait lasts"),
    })
}

fn time(meaning: &str) -> Value {
    json!({
        "description": format!("{meaning}: seconds, or a time such as \"1h 30m\"."),
        "type": ["number", "string"],
        "exclusiveMinimum": 0,
    })
}

fn after() -> Value {
    table(
        &["after"],
        json!({ "after": {
            "description": "When these files are committed. {1} is the path's first wildcard.",
            "type": ["array", "string"],
            "items": { "type": "string" },
            "minItems": 1,
        }}),
    )
}

fn table(required: &[&str], keys: Value) -> Value {
    json!({ "type": "object", "properties": keys, "required": required, "additionalProperties": false })
}

fn rules(description: &str, rule: Value) -> Value {
    json!({ "description": description, "type": "array", "items": rule })
}

fn word(word: &str, description: &str) -> Value {
    json!({ "description": description, "const": word })
}

fn text(description: &str) -> Value {
    json!({ "description": description, "type": "string", "minLength": 1 })
}

fn count(description: &str) -> Value {
    json!({ "description": description, "type": "integer", "minimum": 1 })
}
