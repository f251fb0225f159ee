# What release.sh and image.sh share. They source it from the top of the checkout.

version=v$(sed -n 's/^const Version = "\(.*\)"$/\1/p' internal/base/release/release.go)

# The licences of the libraries in the program ask to travel with it.
collect_licences() {
  local module dir
  go list -deps -f '{{with .Module}}{{if not .Main}}{{.Path}} {{.Dir}}{{end}}{{end}}' ./cmd/rootfence | sort -u |
    while read -r module dir; do
      mkdir -p "$1/$module"
      find "$dir" -maxdepth 1 -type f \( -iname 'LICEN[CS]E*' -o -iname 'COPYING*' -o -iname 'NOTICE*' \) -exec install -m 644 {} "$1/$module" \;
    done
}
