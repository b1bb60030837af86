//! Makes text from another party safe for terminals and logs.

use std::fmt::Display;

const MAX_TEXT_BYTES: usize = 1024;
const TRUNCATION_MARK: &str = "...";

/// Returns `text` as one line of at most 1,024 bytes. Control characters, line separators and
/// bidirectional overrides become escape sequences. A second call changes nothing.
pub fn escape_foreign_text(text: impl Display) -> String {
    let mut escaped = String::new();
    for character in text.to_string().chars() {
        match character {
            '"' | '\'' | '\\' => escaped.push(character),
            _ => escaped.extend(character.escape_debug()),
        }
        if escaped.len() > MAX_TEXT_BYTES {
            escaped.truncate(escaped.floor_char_boundary(MAX_TEXT_BYTES - TRUNCATION_MARK.len()));
            return escaped + TRUNCATION_MARK;
        }
    }
    escaped
}

#[test]
fn escaped_text_is_one_short_line() {
    let escaped = escape_foreign_text("é \"a\"\n\x1b[2J\u{9b}\u{202e}\u{2028}");
    assert_eq!(escaped, r#"é "a"\n\u{1b}[2J\u{9b}\u{202e}\u{2028}"#);
    let truncated = escape_foreign_text("é\n".repeat(1 << 20));
    assert!(truncated.len() <= MAX_TEXT_BYTES && truncated.ends_with(TRUNCATION_MARK));
    assert_eq!([&escaped, &truncated].map(escape_foreign_text), [escaped, truncated]);
}
