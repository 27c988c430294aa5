//! Sizes on the command line.

/// Parses plain bytes, `200GB` (decimal), or `1GiB` and `1G` (binary, as in qemu-img).
pub fn parse_size(text: &str) -> Result<u64, String> {
    if text.ends_with('b') && text.contains(char::is_uppercase) {
        let prefix = text.trim_end_matches('b');
        return Err(format!("{text} can mean bits or bytes; give bytes, such as {prefix}B"));
    }
    let mut config = parse_size::Config::new();
    if !text.ends_with(['b', 'B']) {
        config = config.with_binary();
    }
    config.parse_size(text).map_err(|cause| {
        format!("{cause}; use bytes or a unit, such as 1GiB, 1G (both binary) or 200GB (decimal)")
    })
}

/// Parses a size per second, such as `125MB` or `125MB/s`.
pub fn parse_rate(text: &str) -> Result<u64, String> {
    parse_size(text.strip_suffix("/s").unwrap_or(text))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn units_follow_qemu_img_and_si() {
        let cases = [
            ("4096", 4096),
            ("512B", 512),
            ("4k", 4096),
            ("1G", 1 << 30),
            ("1GiB", 1 << 30),
            ("1.5 gib", 3 << 29),
            ("200GB", 200_000_000_000),
            ("2T", 2 << 40),
        ];
        for (text, expected) in cases {
            assert_eq!(parse_size(text), Ok(expected), "{text}");
        }
    }

    #[test]
    fn only_a_rate_may_end_in_per_second() {
        assert_eq!(["125MB/s", "125MB"].map(parse_rate), [Ok(125_000_000), Ok(125_000_000)]);
        assert!(parse_rate("100Mb/s").unwrap_err().contains("bits or bytes"));
        assert!(parse_size("125MB/s").is_err());
    }

    #[test]
    fn unit_of_bits_is_rejected() {
        assert_eq!(parse_size("100mb"), Ok(100_000_000));
        let expected = "100Mb can mean bits or bytes; give bytes, such as 100MB";
        assert_eq!(parse_size("100Mb"), Err(expected.into()));
        assert!(["1Gib", "100Mbit", "100Mbps"].iter().all(|text| parse_size(text).is_err()));
    }

    #[test]
    fn malformed_and_overflowing_sizes_are_rejected() {
        for text in ["", "G", "-1G", "1X", "1,5G", "0x10", "16EiB", "99999999999999999999"] {
            assert!(parse_size(text).is_err(), "{text}");
        }
    }
}
