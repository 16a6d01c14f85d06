//! Prints the pipeline file's JSON schema, which is kept in `schema/pipeline.schema.json`.

fn main() {
    print!("{}", weir_rules::Pipeline::json_schema());
}
