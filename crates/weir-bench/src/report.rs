//! Figures in named rows and columns, printed for people or as JSON.

use std::fmt;

use serde_json::{Map, Value, json};

pub struct Table {
    name: String,
    caption: String,
    /// Row, column and figure. Rows and columns are shown in the order of their first cells.
    cells: Vec<(String, String, f64)>,
    notes: Vec<String>,
    /// What should have been measured and could not be.
    pub failures: Vec<String>,
}

impl Table {
    pub fn new(name: impl Into<String>, caption: impl Into<String>) -> Self {
        let (name, caption) = (name.into(), caption.into());
        Self { name, caption, cells: Vec::new(), notes: Vec::new(), failures: Vec::new() }
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn put(&mut self, row: &str, column: &str, figure: f64) {
        self.cells.push((row.to_owned(), column.to_owned(), figure));
    }

    pub fn get(&self, row: &str, column: &str) -> Option<f64> {
        self.cells.iter().find(|cell| cell.0 == row && cell.1 == column).map(|cell| cell.2)
    }

    pub fn note(&mut self, note: impl Into<String>) {
        self.notes.push(note.into());
    }

    /// Adds `column`: each row's figure under `of`, divided by that of the row `base` if it exists.
    pub fn put_ratios(&mut self, column: &str, of: &str, base: &str) {
        let Some(base) = self.get(base, of) else { return };
        let cells = self.cells.iter().filter(|cell| cell.1 == of);
        let ratios: Vec<_> =
            cells.map(|(row, _, figure)| (row.clone(), column.to_owned(), figure / base)).collect();
        self.cells.extend(ratios);
    }

    /// Adds `column`: each row's figure under `of`, divided by its figure under `base`.
    pub fn put_ratios_of_columns(&mut self, column: &str, of: &str, base: &str) {
        let ratio = |(row, _, figure): &(String, String, f64)| {
            let base = self.get(row, base).filter(|base| *base > 0.0)?;
            Some((row.clone(), column.to_owned(), figure / base))
        };
        let ratios: Vec<_> = self.cells.iter().filter(|it| it.1 == of).filter_map(ratio).collect();
        self.cells.extend(ratios);
    }

    /// One object, with each figure at `TABLE.ROW.COLUMN`. Keys are the labels in snake case.
    pub fn to_json(tables: &[Self]) -> Value {
        let mut all = Map::new();
        for table in tables {
            let mut object = json!({ "caption": table.caption, "failures": table.failures });
            for (row, column, figure) in &table.cells {
                object[key(row)][key(column)] = json!(figure);
            }
            all.insert(key(&table.name), object);
        }
        all.into()
    }

    fn labels<'a>(&'a self, label: fn(&'a (String, String, f64)) -> &'a str) -> Vec<&'a str> {
        let mut seen = std::collections::HashSet::new();
        self.cells.iter().map(label).filter(|label| seen.insert(*label)).collect()
    }
}

fn key(label: &str) -> String {
    let label = label.to_lowercase().replace('/', " per ");
    let words = label.split(|c: char| !c.is_ascii_alphanumeric()).filter(|word| !word.is_empty());
    words.collect::<Vec<_>>().join("_")
}

/// Three significant digits, or a whole number.
fn rounded(figure: f64) -> String {
    let decimals = if figure == 0.0 { 0.0 } else { 2.0 - figure.abs().log10().floor() };
    format!("{figure:.*}", decimals.clamp(0.0, 5.0) as usize)
}

impl fmt::Display for Table {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (rows, columns) = (self.labels(|cell| &cell.0), self.labels(|cell| &cell.1));
        let row_width = rows.iter().map(|row| row.len()).max().unwrap_or(0);
        write!(out, "{}: {}", self.name, self.caption)?;
        let mut line = |label: &str, cell: &dyn Fn(&str) -> String| {
            let cells = columns.iter().map(|c| format!("  {:>1$}", cell(c), c.len().max(8)));
            format!("\n  {label:row_width$}{}", cells.collect::<String>()).trim_end().fmt(out)
        };
        line("", &str::to_owned)?;
        for row in rows {
            line(row, &|column| self.get(row, column).map(rounded).unwrap_or_default())?;
        }
        self.notes.iter().try_for_each(|note| write!(out, "\n  {note}"))?;
        self.failures.iter().try_for_each(|failure| write!(out, "\n  FAILED: {failure}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_and_json_hold_the_same_figures() {
        let mut table = Table::new("Pairs", "two of them");
        table.put("plain TCP", "GB/s", 20.04);
        table.put("weir", "GB/s", 5.01);
        table.put("weir", "CPU-s/GB", 0.61234);
        table.put_ratios("x TCP", "GB/s", "plain TCP");
        table.put_ratios("x SST", "GB/s", "SST");
        let text = "Pairs: two of them\n\
            \x20                GB/s  CPU-s/GB     x TCP\n\
            \x20 plain TCP      20.0                1.00\n\
            \x20 weir           5.01     0.612     0.250";
        assert_eq!(table.to_string(), text);
        let json = Table::to_json(&[table]);
        assert_eq!(json["pairs"]["weir"]["cpu_s_per_gb"], 0.61234);
        assert_eq!(json["pairs"]["weir"]["x_tcp"], 0.25);
    }
}
