//! TOML and JSON as one tree that remembers where each value was written.

use jsonc_parser::ast::Value as Json;
use jsonc_parser::common::Ranged;
use toml::de::{DeTable, DeValue};

use crate::finding::{Fault, Span, closest};

/// A value and its place in the file.
pub(crate) struct Node {
    pub span: Span,
    pub value: Value,
}

pub(crate) enum Value {
    Text(String),
    Integer(i128),
    Float(f64),
    Bool(bool),
    List(Vec<Node>),
    Table(Vec<Entry>),
    /// A value that no key takes, by its name in messages.
    Other(&'static str),
}

pub(crate) struct Entry {
    pub key: String,
    pub key_span: Span,
    pub node: Node,
}

/// Words that people reach for, and the words that were meant.
const SYNONYMS: &[(&str, &str)] = &[
    ("consumer", "readers"),
    ("consumers", "readers"),
    ("producer", "writer"),
    ("pattern", "path"),
    ("glob", "path"),
    ("name", "path"),
    ("streaming", "stream"),
    ("pollers", "poll"),
    ("signals", "interrupts"),
    ("committed", "commit"),
    ("timeout", "wait_limit"),
    ("wait", "wait_limit"),
    ("save", "save_to"),
    ("retain", "keep"),
    ("size", "bytes"),
    ("count", "files"),
    ("count", "tasks"),
    ("ntasks", "tasks"),
    ("n_files", "files"),
    ("match", "matching"),
    ("pattern", "matching"),
    ("dir", "directories"),
    ("dirs", "directories"),
    ("rules", "files"),
    ("on_close", "close"),
    ("on_termination", "exit"),
    ("forever", "until-deleted"),
];

/// "did you mean …?" if `word` is near one of `known`, or else the list of them.
pub(crate) fn suggest(word: &str, known: &[&str]) -> String {
    let synonym = SYNONYMS.iter().find(|(said, meant)| *said == word && known.contains(meant));
    match synonym.map(|(_, meant)| *meant).or_else(|| closest(word, known.iter().copied())) {
        Some(meant) => format!("did you mean {meant:?}?"),
        None => format!("the choices are {}", known.join(", ")),
    }
}

/// Names a character that looks like a space, a quote or a dash, if the line has one before any
/// comment. Text that was pasted from a page often does, and the parser's own message hides it.
fn syntax_fault(text: &str, span: Span, message: &str) -> Fault {
    let start = text[..text.floor_char_boundary(span.start)].rfind('\n').map_or(0, |end| end + 1);
    let mut line = text[start..].char_indices().take_while(|(_, char)| !matches!(char, '\n' | '#'));
    let lookalike = line.find_map(|(offset, char)| {
        let (name, plain) = match char {
            '\u{a0}' | '\u{2007}' | '\u{202f}' => ("a no-break space", "a plain space"),
            '\u{200b}'..='\u{200f}' | '\u{2060}' | '\u{feff}' => ("an invisible mark", "nothing"),
            '\u{2018}'..='\u{201f}' => ("a curly quote", "a straight one"),
            '\u{2010}'..='\u{2015}' => ("a typographic dash", "a plain -"),
            _ if char.is_whitespace() && !char.is_ascii() => ("a special space", "a plain space"),
            _ => return None,
        };
        let message = format!("this is {name} (U+{:04X}); type {plain} in its place", char as u32);
        Some(Fault::new(&(start + offset..start + offset + char.len_utf8()), message))
    });
    lookalike.unwrap_or_else(|| Fault::new(&span, message))
}

impl Node {
    pub fn from_toml(text: &str) -> Result<Node, Fault> {
        let table = DeTable::parse(text)
            .map_err(|error| syntax_fault(text, error.span().unwrap_or(0..0), error.message()))?;
        Ok(Node::convert_toml(0..0, DeValue::Table(table.into_inner())))
    }

    fn convert_toml(span: Span, value: DeValue) -> Node {
        let convert =
            |item: toml::Spanned<DeValue>| Node::convert_toml(item.span(), item.into_inner());
        let value = match value {
            DeValue::String(text) => Value::Text(text.into_owned()),
            DeValue::Integer(number) => i128::from_str_radix(number.as_str(), number.radix())
                .map_or(Value::Other("a number this large"), Value::Integer),
            DeValue::Float(number) => Value::Float(number.as_str().parse().unwrap_or(f64::NAN)),
            DeValue::Boolean(flag) => Value::Bool(flag),
            DeValue::Datetime(_) => Value::Other("a date or time"),
            DeValue::Array(items) => Value::List(items.into_iter().map(convert).collect()),
            DeValue::Table(table) => {
                let entries = table.into_iter().map(|(key, item)| Entry {
                    key_span: key.span(),
                    key: key.into_inner().into_owned(),
                    node: convert(item),
                });
                Value::Table(entries.collect())
            }
        };
        Node { span, value }
    }

    pub fn from_json(text: &str) -> Result<Node, Fault> {
        let options =
            jsonc_parser::ParseOptions { allow_missing_commas: false, ..Default::default() };
        let parsed =
            jsonc_parser::parse_to_ast(text, &Default::default(), &options).map_err(|error| {
                syntax_fault(
                    text,
                    error.range().start..error.range().end,
                    &error.kind().to_string(),
                )
            })?;
        parsed.value.map(Node::convert_json).ok_or_else(|| Fault::new(&(0..0), "the file is empty"))
    }

    fn convert_json(json: Json) -> Node {
        let span = json.start()..json.end();
        let value = match json {
            Json::StringLit(text) => Value::Text(text.value.into_owned()),
            Json::NumberLit(number) => (number.value.parse().map(Value::Integer))
                .unwrap_or_else(|_| Value::Float(number.value.parse().unwrap_or(f64::NAN))),
            Json::BooleanLit(flag) => Value::Bool(flag.value),
            Json::NullKeyword(_) => Value::Other("null"),
            Json::Array(list) => {
                Value::List(list.elements.into_iter().map(Node::convert_json).collect())
            }
            Json::Object(object) => {
                let entries = object.properties.into_iter().map(|property| Entry {
                    key_span: property.name.start()..property.name.end(),
                    key: property.name.into_string(),
                    node: Node::convert_json(property.value),
                });
                Value::Table(entries.collect())
            }
        };
        Node { span, value }
    }

    pub fn fault(&self, message: impl AsRef<str>) -> Fault {
        Fault::new(&self.span, message)
    }

    /// The fault of a value that is not `wanted`.
    pub fn expected(&self, wanted: &str) -> Fault {
        let found = match &self.value {
            Value::Text(text) => format!("{text:?}"),
            Value::Integer(number) => number.to_string(),
            Value::Float(number) => format!("{number:?}"),
            Value::Bool(flag) => flag.to_string(),
            Value::List(_) => "a list".into(),
            Value::Table(_) => "a table".into(),
            Value::Other(what) => (*what).into(),
        };
        self.fault(format!("expected {wanted}, found {found}"))
    }

    pub fn text(&self) -> Result<&str, Fault> {
        match &self.value {
            Value::Text(text) => Ok(text),
            _ => Err(self.expected("a string in quotes")),
        }
    }

    pub fn flag(&self) -> Result<bool, Fault> {
        match self.value {
            Value::Bool(flag) => Ok(flag),
            _ => Err(self.expected("true or false, without quotes")),
        }
    }

    /// A whole number from 1 up that fits both `T` and a TOML integer.
    pub fn count<T: TryFrom<i64>>(&self) -> Result<T, Fault> {
        let number = match self.value {
            Value::Integer(number) if number > 0 => number,
            // Some programs write 24 as 24.0. In this range a float holds a whole number exactly.
            Value::Float(number) if (1.0..1e15).contains(&number) && number.fract() == 0.0 => {
                number as i128
            }
            Value::Text(_) => return Err(self.expected("a whole number, without quotes")),
            _ => return Err(self.expected("a whole number from 1 up")),
        };
        (i64::try_from(number).ok().and_then(|number| T::try_from(number).ok()))
            .ok_or_else(|| self.fault(format!("{number} is too large")))
    }

    pub fn list(&self) -> Result<&[Node], Fault> {
        match &self.value {
            Value::List(items) => Ok(items),
            _ => Err(self.expected("a list in square brackets")),
        }
    }

    /// A list's items, or else this value alone.
    pub fn one_or_many(&self) -> &[Node] {
        match &self.value {
            Value::List(items) => items,
            _ => std::slice::from_ref(self),
        }
    }

    pub fn entries(&self) -> Result<&[Entry], Fault> {
        match &self.value {
            Value::Table(entries) => Ok(entries),
            _ => Err(self.expected("a table of keys and values")),
        }
    }

    /// This value as a table that has no keys but `known`. `what` names it in messages.
    pub fn table<'n>(&'n self, what: &'n str, known: &[&str]) -> Result<Table<'n>, Fault> {
        let entries = self.entries()?;
        for (index, Entry { key, key_span, .. }) in entries.iter().enumerate() {
            if !known.contains(&key.as_str()) {
                let fix = suggest(key, known);
                return Err(Fault::new(key_span, format!("{what} has no key {key:?}; {fix}")));
            }
            if entries[..index].iter().any(|earlier| earlier.key == *key) {
                return Err(Fault::new(key_span, format!("{what} has {key:?} twice")));
            }
        }
        Ok(Table { node: self, what, entries })
    }
}

/// A table whose keys are all known.
pub(crate) struct Table<'n> {
    node: &'n Node,
    what: &'n str,
    entries: &'n [Entry],
}

impl<'n> Table<'n> {
    pub fn get(&self, key: &str) -> Option<&'n Node> {
        self.entries.iter().find(|entry| entry.key == key).map(|entry| &entry.node)
    }

    pub fn require(&self, key: &str) -> Result<&'n Node, Fault> {
        self.get(key).ok_or_else(|| self.node.fault(format!("{} needs {key:?}", self.what)))
    }

    /// The items of the list at `key`, or none if the key is not there.
    pub fn list(&self, key: &str) -> Result<&'n [Node], Fault> {
        self.get(key).map_or(Ok(&[]), Node::list)
    }

    /// The value of `key` as `read` understands it, if the key is there.
    pub fn read<T>(
        &self,
        key: &str,
        read: impl FnOnce(&'n Node) -> Result<T, Fault>,
    ) -> Result<Option<T>, Fault> {
        self.get(key).map(read).transpose()
    }
}
