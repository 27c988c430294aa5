//! Durations on the command line and in configuration files.

use std::time::Duration;

/// `humantime` panics on a sum of exactly 2^64 seconds, which takes more digits to write.
const MAX_DIGIT_COUNT: usize = 18;

/// Parses text such as `150ms` or `1h 30min`. The unit `M` is refused: `humantime` takes it for
/// months, and people write it for minutes.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.split(|character: char| !character.is_alphabetic()).any(|unit| unit == "M") {
        return Err("the unit M is ambiguous; use min or months".into());
    }
    if text.chars().filter(char::is_ascii_digit).count() > MAX_DIGIT_COUNT {
        return Err(format!("a duration has at most {MAX_DIGIT_COUNT} digits"));
    }
    humantime::parse_duration(&text.to_ascii_lowercase())
        .map_err(|cause| format!("{cause}; use a duration such as 150ms, 30s, 90min or 14days"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unambiguous_units_are_accepted_in_either_case() {
        let cases = [("90m", 5400), ("90 MIN", 5400), ("1.5H", 5400), ("2000MS", 2), ("1m 1S", 61)];
        for (text, expected_seconds) in cases {
            assert_eq!(parse_duration(text), Ok(Duration::from_secs(expected_seconds)), "{text}");
        }
    }

    #[test]
    fn overflowing_durations_are_rejected() {
        for text in ["18446744073709551615s 999999999ns 1ns", "18446744073709551615s1000ms"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }

    #[test]
    fn ambiguous_and_malformed_durations_are_rejected() {
        for text in ["90M", "90 M", "1H30M", "90", "", "-1s", "1,5h", "01:30", "PT90M"] {
            assert!(parse_duration(text).is_err(), "{text}");
        }
    }
}
