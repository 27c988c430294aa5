//! The operator's key-value pairs on a volume.

use std::collections::BTreeMap;

pub const MAX_LABEL_COUNT: usize = 32;
pub const MAX_KEY_BYTES: usize = 128;
pub const MAX_VALUE_BYTES: usize = 256;
/// Of all keys and values. Each commit of a generation writes them to etcd again.
pub const MAX_TOTAL_BYTES: usize = 2048;

pub type Labels = BTreeMap<String, String>;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum LabelError {
    #[error(
        "invalid label key {0:?}: use 1 to {MAX_KEY_BYTES} ASCII letters, digits, '-', '_', '.' or \
         '/', starting with a letter or digit"
    )]
    InvalidKey(String),
    #[error(
        "invalid value of label {0}: use at most {MAX_VALUE_BYTES} bytes, without control characters"
    )]
    InvalidValue(String),
    #[error(
        "the volume would have {count} labels of {total_bytes} bytes: the limits are \
         {MAX_LABEL_COUNT} labels and {MAX_TOTAL_BYTES} bytes"
    )]
    TooLarge { count: usize, total_bytes: usize },
}

pub fn check_label_key(key: &str) -> Result<(), LabelError> {
    let is_valid = key.len() <= MAX_KEY_BYTES
        && key.starts_with(|first: char| first.is_ascii_alphanumeric())
        && key.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_./".contains(&byte));
    // The message must not grow with the input.
    let shorten_key = || key.chars().take(MAX_KEY_BYTES + 1).collect();
    is_valid.then_some(()).ok_or_else(|| LabelError::InvalidKey(shorten_key()))
}

/// Returns whether `character` can start a line, or change how a terminal shows other text.
fn is_control(character: char) -> bool {
    character.is_control() || matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}')
}

pub fn check_labels(labels: &Labels) -> Result<(), LabelError> {
    for (key, value) in labels {
        check_label_key(key)?;
        if value.len() > MAX_VALUE_BYTES || value.chars().any(is_control) {
            return Err(LabelError::InvalidValue(key.clone()));
        }
    }
    let total_bytes = labels.iter().map(|(key, value)| key.len() + value.len()).sum();
    if labels.len() > MAX_LABEL_COUNT || total_bytes > MAX_TOTAL_BYTES {
        return Err(LabelError::TooLarge { count: labels.len(), total_bytes });
    }
    Ok(())
}

/// A selector is `KEY=VALUE`, or `KEY` for any value.
pub fn split_selector(selector: &str) -> (&str, Option<&str>) {
    selector.split_once('=').map_or((selector, None), |(key, value)| (key, Some(value)))
}

/// Returns whether `labels` matches each of `selectors`.
pub fn has_labels(labels: &Labels, selectors: &[String]) -> bool {
    selectors.iter().map(|selector| split_selector(selector)).all(|(key, expected)| {
        labels.get(key).is_some_and(|value| expected.is_none_or(|expected| value == expected))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_label(key: &str, value: &str) -> Result<(), LabelError> {
        check_labels(&Labels::from([(key.into(), value.into())]))
    }

    #[test]
    fn values_are_any_printable_text() {
        for value in ["", "Müller & Söhne", "<b>a=b,c</b>", &"v".repeat(MAX_VALUE_BYTES)] {
            assert_eq!(check_label("csi.k8s.io/pvc-name", value), Ok(()), "{value:?}");
        }
        for value in ["a\nb", "\x1b[2J", "\u{9b}2J", "\u{202e}a", &"v".repeat(MAX_VALUE_BYTES + 1)]
        {
            assert_eq!(check_label("key", value), Err(LabelError::InvalidValue("key".into())));
        }
    }

    #[test]
    fn keys_have_no_separator_and_a_bounded_length() {
        for key in ["", "-a", "a=b", "a b", "a,b", "ä", &"k".repeat(MAX_KEY_BYTES + 1)] {
            assert_eq!(check_label(key, ""), Err(LabelError::InvalidKey(key.into())));
        }
    }

    #[test]
    fn count_and_total_size_are_bounded() {
        let check_size = |count: usize, value_bytes| {
            let pairs = (0..count).map(|index| (format!("{index:02}"), "v".repeat(value_bytes)));
            check_labels(&pairs.collect()).is_ok()
        };
        assert!(check_size(MAX_LABEL_COUNT, 62));
        assert!(!check_size(MAX_LABEL_COUNT, 63));
        assert!(!check_size(MAX_LABEL_COUNT + 1, 0));
    }
}
