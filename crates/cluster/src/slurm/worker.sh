#!/bin/sh
# One task of the job array: a fabric-bench worker. The arguments are the program, the cluster's
# file, and `--machine` if each worker is to count as a machine.
#
# Slurm requeues a task by itself only if its node fails or it is preempted. This asks it to do so
# too when the worker dies, and just before the time limit.

task="${SLURM_ARRAY_JOB_ID}_$SLURM_ARRAY_TASK_ID"
name="slurm-$task.${SLURM_RESTART_COUNT:-0}"
scratch=$(mktemp -d) || exit
"$1" cluster worker --cluster "$2" ${3:+"$3" "$name"} --name "$name" \
  --threads "${SLURM_CPUS_PER_TASK:-1}" --scratch "$scratch" &
worker=$!

# Slurm sends TERM to the worker too, and a second TERM would end that without its checkpoints. After USR1 it
# ends in time for the task to be requeued.
trap 'kill -USR1 $worker' USR1 TERM
# A signal cuts a wait short, and the worker needs a moment to hand its runs back.
while wait $worker; status=$?; kill -0 $worker 2>/dev/null; do :; done
rm -rf "$scratch"
trap - USR1 TERM

case $status in
  2 | 126 | 127) echo "The worker was refused or cannot run here, so it is not requeued." ;;
  *)
    # A filter in the user's profile would hide this task.
    for variable in $(env | grep -o '^SQUEUE_[A-Z0-9_]*'); do unset "$variable"; done
    # A task that was cancelled is no longer running, and requeueing would bring it back.
    if [ "$(squeue --noheader --jobs "$task" --format %T)" = RUNNING ]; then
      echo "The worker ended with status $status. Requeueing."
      scontrol requeue "$task"
    fi
    ;;
esac
exit $status
