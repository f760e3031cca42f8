// Package synthetic computes a file's bytes from its name, as kestrel.standin.synthetic does.
package synthetic

import (
	"crypto/sha3"
	"hash/adler32"
	"hash/crc32"
	"math"
	"strings"
	"sync"
	"sync/atomic"
)

const variants, smallest, largest, longestName = 1 << 16, 1 << 10, 16 << 10, 200

const lifelike, lifelikeVariants, median, sigma, most = "real.", 1 << 12, 163_000, 1.2, 10_000_000

var (
	large = sync.OnceValue(func() []byte { return sha3.SumSHAKE128([]byte("kestrel"), variants+most) })
	block = sha3.SumSHAKE128([]byte("kestrel"), variants+largest)
	sums  [variants + lifelikeVariants]atomic.Uint32
)

// File gives the bytes, which must not be changed, and their adler32.
func File(name string) ([]byte, uint32) {
	flat := strings.ReplaceAll(name[:min(len(name), longestName)], "/", "~")
	variant := crc32.ChecksumIEEE([]byte(flat)) % variants
	data := block[variant:][:smallest+variant%(largest-smallest+1)]
	if strings.HasPrefix(name, lifelike) {
		start := variant % lifelikeVariants
		size := median * math.Exp(sigma*math.Sqrt2*math.Erfinv(2*(float64(start)+0.5)/lifelikeVariants-1))
		variant, data = variants+start, large()[start:][:min(most, 100*int(math.Round(size/100)))]
	}
	if sums[variant].Load() == 0 {
		sums[variant].Store(adler32.Checksum(data))
	}
	return data, sums[variant].Load()
}

// NameIn gives the flattened name, if the path is that of a background file.
func NameIn(path string) (string, bool) {
	last := path[strings.LastIndexByte(path, '/')+1:]
	dot := strings.LastIndexByte(last, '.')
	file, serial, _ := strings.Cut(last[dot+1:], "-000000000000")
	if dot < 0 || !hexadecimal(file, 1, 15) || !hexadecimal(serial, 4, 4) {
		return "", false
	}
	return last[:dot], true
}

func hexadecimal(text string, shortest, longest int) bool {
	return shortest <= len(text) && len(text) <= longest && strings.Trim(text, "0123456789abcdef") == ""
}
