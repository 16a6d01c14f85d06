pub fn delete_all(_: &std::path::Path) {}
