#!/bin/bash
# check.sh faults|outside FOLDER, as root, from the repository's root. It exits with 1 if a run fails.
# Each run leaves FOLDER/NAME.out. Its last lines count the uses of the paths that no answer shows.
folder=$(realpath -m "$2") python=.venv/bin/python
mkdir -p "$folder"

faults() {
    COUNTED_IN=$folder/$1.counted $python -m tests.faults run "$folder/$1" --plant counted --set files.pack_after=0s "${@:2}" >"$folder/$1.out" 2>&1
    ended "$1" $?
    sort "$folder/$1.counted" | uniq -c >>"$folder/$1.out"
}

outside() {
    $python -m tests.outside "$folder/$1" --packed --users 8 "${@:2}" >"$folder/$1.out" 2>&1
    ended "$1" $?
}

ended() {
    echo "$1: exit $2 after $SECONDS s, at a load of $(cut -d' ' -f1 /proc/loadavg)" | tee -a "$folder/verdicts"
}

case $1 in
faults)
    faults one-cell --seed 6230 --seconds 330 -k 0.6 &
    faults three-cells --seed 6303 --seconds 300 -k 0.2 --cells 3 &
    ;;
outside)
    { outside synced --seed 6102 --seconds 75 --cells 1 --synced --readers --users 10
      outside standbys --seed 6103 --seconds 60 --cells 2 --ha --readers --endings; } &
    { outside from-last --seed 6101 --seconds 60 --cells 2 --upgrade last --endings --users 10
      outside to-next --seed 6104 --seconds 60 --cells 1 --ha --upgrade next; } &
    ;;
*) exit 2 ;;
esac
wait
! grep -qv ': exit 0 ' "$folder/verdicts"
