//! What GNU tar's arguments say about a directory that it opens as it does that of `-C`.

/// The short options that take a value.
const WITH_VALUE: &str = "bCfFgHIKLNTVX";
/// The shortest forms that tar takes of some long options, each with its letter.
const LONG: [(&str, char); 4] = [("der", 'h'), ("dir", 'C'), ("incr", 'G'), ("liste", 'g')];

/// Whether it is to list the directory that it names `path`. Only an incremental run that follows links does.
pub(crate) fn lists(arguments: &[String], path: &str) -> bool {
    let options = options(arguments);
    let has = |letter| options.iter().any(|it| it.0 == letter);
    has('h') && (has('g') || has('G')) && !options.contains(&('C', Some(path)))
}

fn options(arguments: &[String]) -> Vec<(char, Option<&str>)> {
    let (mut words, mut options) = (arguments.iter().map(String::as_str).peekable(), Vec::new());
    // In the old style the first word has the letters, and their values follow in turn.
    for letter in words.next_if(|it| !it.starts_with('-')).unwrap_or_default().chars() {
        options.push((letter, words.next_if(|_| WITH_VALUE.contains(letter))));
    }
    while let Some(word) = words.next().filter(|&it| it != "--") {
        if let Some(long) = word.strip_prefix("--") {
            let Some(&(_, letter)) = LONG.iter().find(|it| long.starts_with(it.0)) else {
                continue;
            };
            let value = long.split_once('=').map(|(_, value)| value);
            options
                .push((letter, value.or_else(|| words.next_if(|_| WITH_VALUE.contains(letter)))));
        } else if let Some(letters) = word.strip_prefix('-') {
            let mut letters = letters.chars();
            while let Some(letter) = letters.next() {
                if WITH_VALUE.contains(letter) {
                    let value = Some(letters.as_str()).filter(|it| !it.is_empty());
                    options.push((letter, value.or_else(|| words.next())));
                    break;
                }
                options.push((letter, None));
            }
        }
    }
    options
}

#[cfg(test)]
mod tests {
    fn lists_raw(line: &str) -> bool {
        super::lists(&Vec::from_iter(line.split(' ').map(String::from)), "raw")
    }

    #[test]
    fn only_an_incremental_run_that_follows_links_lists_what_it_does_not_enter() {
        for line in [
            "-h -g snap -c raw",
            "-chGf out raw",
            "cfgh out snap raw",
            "-c raw -C other -hgsnap",
            "--create --dereference --listed-incremental=snap raw",
        ] {
            assert!(lists_raw(line), "{line}");
        }
        for line in [
            "-C raw -c 1",
            "-g snap -c raw",
            "-h -cfbig.tar -T names",
            "-g snap -c -- -h",
            "-hG -C raw -c 1",
            "-hGcCraw 1",
            "chgCf snap raw out 1",
            "-hG --directory raw -c 1",
            "-hG --directory=raw -c 1",
        ] {
            assert!(!lists_raw(line), "{line}");
        }
    }
}
